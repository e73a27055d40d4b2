# A spare with a full disk was made a voter, and never replaced

## Found by
An independent test of the log.

## How it showed
100 s after a voter's death, its successor was still `catching_up` on a full disk, while another spare was ready.

## Cause
Any log node that sent heartbeats was a spare, and only silence got a newcomer swapped.

## Fix
A log node reports when its Raft writes fail or hang. Such a node is not chosen, and during a change it is swapped after 20 s. Among spares
of equally crowded zones, a ready one comes first.

## Test
`voter_changes::a_spare_whose_disk_takes_no_writes_gives_way_to_a_sound_one`.

## Cost
None.

## What failed
Nothing that was tried.
