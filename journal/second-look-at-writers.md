# A second look at the writers

A tester, a model, read the fixes of stamps, patches, sessions, `mcp` and vectors' hashes, and tried them on real processes at 2f4780d4.

## What held
- **Two versions.** Import, a pipe, `patch`, saved searches and Python's writes, patches and receipts, from 0.6.0 and from this release, through both gateways of a mixed cluster, and again at level 8. A patch saw older stamps and set-back fields at both levels.
- **Faults.** Three runs of a minute with kills, pauses and restarts of the whole log. Four threads shared a writer, tasks shared another, a third corrected their filings, two patched, and a pipe repeated 50 ids. In each filing's final state, no put was undone or lost in silence.
- **Hashes.** A walled caller kept a filing through imported corrections, markup and a patch. `encode --follow` ran through an upgrade, and its watermark of 1970 throttled nobody.
- **Bad input.** `mcp` answered each of eleven odd calls that had an id. `patch` stored or clearly refused 17 odd values.

## What was found
- [A large patch was never saved](bugs/large-patch-is-never-saved.md) beside a busy writer. Fixed.
- [A late writer undid corrections](bugs/late-stamp-lands-in-a-step.md) if the log had restarted. Fixed.
- **Open:** a pipe replaces a correction that is confirmed after it began, if that writer took its stamp earlier. That falls short of the rule that a pipe undoes no correction confirmed after it began. It was [fixed later](puts-that-name-their-start.md), with puts that are conditional on a commit.

Encoding a filing again after a patch breaks no promise: the vectors are its text's, and the watermark shows the wait. It does cost a whole encoding for a patch of the whole library.

## Rough times
Single runs on a busy machine, a debug build against 0.6.0's release build. So the counts of writes say more than the times.

| Job | 0.6.0 | Now |
| --- | --- | --- |
| A file of 20,000 filings with vectors | 1.5 s, 54 writes, 26 commits | 2.2 s, 48, 27 |
| The same through a pipe | 1.5 s, 50, 21 | 2.3 s, 50, 28 |
| A patch of 20,000 | 1.0 s, 21, 20 | 1.9 s, 21, 25 |
| 100 Python calls of 100 puts | 4.3 s, 200, 201 | 4.5 s, 200, 201 |
| A patch of 2,000 that began 15 s earlier, beside 70 writes a second | 4.3 s | 3.8 s |

## The changed tests
| Test | Verdict |
| --- | --- |
| The piped line that waits | The contract reverses its first half, and its successor covers the second |
| A patch whose first stamp has expired | Stricter |
| Python's retry after another patch | As strict: the later patch stays, and the call fails |
| Python's call that waits, and its slow iterator | Stricter |
| Calls that share an empty write | The same check, of a renamed method |
| `no_field_goes_back_while_nodes_fail` | Too strict. It failed once on a busy machine with a patch in `lost`, which is allowed if a fresh client's first stamp is late, or if a patch outlasts the retention. Which one it was is not known. Its clients now know a commit before the faults, and its retention is above its patience. It still allows no failure |

## Leads
- A writer whose stamp was set back says that it lost to a change "after the command began", though that may have come before.
- A saved search says that a new follower's index is "57years" behind.
- Not tried: patches through a forced recovery, a restore or a split, and a pipe's memory over millions of ids.
