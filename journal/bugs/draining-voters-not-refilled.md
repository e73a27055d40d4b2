# A draining voter was `ready` with an empty disk

## Found by
An independent test of the log.

## How it showed
Two of three voters were draining with no successors. Their disks were replaced in turn, each until it was `ready`, and then the third.
Twenty acknowledged puts were gone, and the index stopped.

## Cause
Two rules said whose copy counts. A write counted a draining voter's. Repair and readiness left out every draining node.

## Fix
Both use one rule: a node keeps copies unless it is draining and has no vote. A draining voter keeps the batches that name it, and
stands in when the nodes that stay are fewer than three. Those still make up their own three copies without it.

## Test
`voter_changes::the_disks_of_draining_voters_can_be_replaced_in_turn` in the simulation, and a unit test in `placement.rs`. The simulation's check
of ready nodes' disks now covers draining voters too.

## Cost
With a draining voter and no spare, batches are brought to three copies where they stayed at two.

## What failed
Nothing that was tried.
