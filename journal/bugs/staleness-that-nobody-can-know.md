# Four ways in which staleness might be too low

A reading of the documents and the clock code raised them. Three have no fix, and the fourth does no harm.

## No fix exists
In each row the cluster gets the same bytes at the same readings of all its clocks in both runs. Staleness may be overstated by under a second in the healthy run,
so no answer is right in both.

| Case | The healthy run | The stale run | What tells them apart |
| --- | --- | --- | --- |
| Lag in edits alone, without watermarks | Revision 2 goes to the keyword index only, since it needs no new vectors | Its vectors are a minute late | Watermarks, or `same_revision` |
| A fast writer that sends no `clock_lead_ms` | A writer with a right clock is 3 s behind | One whose clock is 2 s ahead is 5 s behind | `clock_lead_ms` |
| An outage that no clock measured | The log nodes restart in 10 s | They take 70 s, and every clock is set back by 60 s | Any clock that was not set back |

Taking the worse run every time is no way out. The first would make every edit of a field stale for ever, and the other two have no worst case.

## A suspended machine
Its monotonic clock stands still while its wall clock runs on. To the program, that is a wall clock that jumps ahead. A commit's age is never less than the
wall clock less the commit's time (`History::age_ms`), and the simulation's tests of clocks that jump ahead cover those inputs. If the wall clock stood still too, on
every machine, it is the third row above. No real machine was suspended.

The same reading did find a gap in [dating a held-up batch](cut-gateway-undoes-correction.md), which now takes the wall clock too.

## Deletes that are refused
The log refuses deletes past 20 million untrimmed ones, or with no room on its disk. Some bound must exist, since
memory and disks are finite, and a refusal loses nothing. The limit is stated in the promises.
