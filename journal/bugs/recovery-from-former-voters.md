# A recovery that named former voters threw away a newer log, or never served

## Found by
An independent test of the log. The third case was a lead from a review of the code.

## How it showed
- With two of three voters down, `force-recovery` was given the cluster's first `--join` list, whose nodes had become spares. It exited 0 with
  their old log, and the surviving voter set its own aside.
- With every voter lost, the same command exited 0, but no node found the new voters until all were restarted.
- A recovery during a change of voters left the dead ones on the map as voters.

## Cause
The command asked the unnamed nodes only whether the group worked. A node that had joined sent heartbeats only to the voters on its map. And the
map went on with a change that the recovery had overtaken. A former voter's map always ends in such a change, the one that retired it.

## Fix
The command is refused while an unnamed node answers with a newer log, and names that node. The node that is to be forced checks again, since
it may reach voters that the operator does not: those set their logs aside on hearing from it, though they worked. After 5 s without a leader, a node tries every log node
that it knows of. The recovery appends a command to the map's log that ends any change of voters.

## Test
`recovered_voters` in the simulation. Each test fails without its fix.

## Cost
The map's commands and snapshots are now of format 3.

## What failed
Guessing from the map that a change was overtaken, by several of its voters being down, missed the case in which they still ran.
