# A shard whose disk hung during a copy stopped every erasure

## Found by
A tester, a model, on e40569fe.

## How it showed
Its healthy lender stayed `waiting`, since another shard was copying its earlier files.

## Cause
The borrower renewed its loan while it waited for anything, its own disk included.

## Fix
It stops renewing while a write of its own is pending and the disk counts as failing, or that write has taken two minutes. The loan then ends in 20 s.

## Test
`lasting_faults::a_borrower_whose_disk_hangs_holds_up_no_erasure`, in the simulation.

## Cost
A copy starts again if the borrower's disk stands still for about 30 s.
