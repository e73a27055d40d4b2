# While clocks were set back, what came after passed for earlier

## Found by
An independent test of recorded histories under wrong clocks.

## How it showed
With the log nodes' clocks set back ten minutes:

- A restore showed a revision that a seal by filter had covered after the backup.
- After `--accept-missing-seals`, a receipt from after the backup showed a redacted revision.
- A receipt from after a lift withheld a public hit.
- A forced recovery put no rule in doubt, so one whose lift was lost sealed a public filing.

## Cause
Commit times only never went back, so they stood still until the clocks caught up. About ten comparisons took them for an order, and each gave a tie to one side.

## Fix
A leader stamps each tick at least 1 ms after the last. The tick carries the time, so old ticks replay as they ran.

## Test
`commit_times::commit_times_rise_while_the_clocks_are_set_back_and_leaders_change` in the simulation.

## Cost
Commit times creep at up to 5% of real time during a set-back, so the clocks take that much longer to catch up, and a busy index gets ahead of an idle one.
Ties that earlier versions stored remain.

## What failed
Turning `<=` into `<` only moves a tie to the other wrong side. Raising the commit clock's own reading would have hidden from a skip that the clocks had gone
back, so only the tick's time is raised.
