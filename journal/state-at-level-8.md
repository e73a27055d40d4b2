# Where the bugs stand at level 8

This is the account of the first pass over the bugs of e40569fe (0.6.0). Every tester, author and reader was a model.

## What was done

Three testers tried 0.6.0 for about 35 minutes each, short of the hour that was planned, and found 16 new bugs. Fourteen are fixed. The two of HTTP/2 and TLS are open.
Their record of clients made 1.36 million checks under 159 faults, and left out walls, audits, backups and most promises about time.

Each area's fixes then had a tester who had written none of them. Those found over 25 more faults, many of them made by the fixes, and mended most. Their accounts are the "second looks" in [the index](README.md#what-was-checked).
**Their own mends had no further tester.**

Of 0.6.0's 116 scripts of known bugs, 112 behave on a release build of 9337f946. `page_mark_passes_for_volume` still shows its bug, and the three about speed were not run or worked on. The console's twelve faults are fixed.

[The earlier bugs' scripts](earlier-scripts-at-level-8.md) show no regression. A cluster of 0.6.0 was [half upgraded, rolled back, upgraded and finished](second-look-at-the-fence-and-level-8.md) under the outside check, with no broken promise.

## What it cost

One shard on 8 cores had a million real documents, 15,000 writes/s an index and 1,000 searches/s, for 20 s after 10 s of warming up. Plain release builds ran in turn on a quiet machine, under 0.6.0's load generator. There were no rules or walls.

| | 0.6.0 | a20226ab, at level 8 | Ratio of medians |
| --- | --- | --- | --- |
| CPU µs a search | 2,176, 1,715, 1,630 | 1,785, 1,810, 1,938 | 1.06 |
| CPU µs a write | 49.5, 42.4, 41.8 | 48.2, 42.5, 49.7 | 1.14 |
| Of that, applying to the three indexes | 11.4, 10.9, 10.0 | 13.2, 12.5, 13.4 | 1.21 |

The ranges of the first two rows overlap, so those ratios are only hints. Applying is dearer in every run, perhaps from the gaps that edits now open. The runs are short and small, and don't separate the second level's cost from the fixes'.

## What is left, worst first

This was the list after the first pass. [The known issues](../docs/known-issues.md) have today's.

1. A put or a piped import replaces a correction whose writer took its stamp earlier and was confirmed later. No fix was tried.
2. Vectors with no hash can still show a walled draft, and a check's receipt can hint at a walled name.
3. A recovery whose loss was accepted can leave wrong scores.
4. False drafts that still pass, and the hidden text that import still stores. A check finds only 88% of true quotations, where 90% is the aim.
5. Unread HTTP/2 answers, silent sockets, and the older outages of [the known issues](../docs/known-issues.md). None of those older ones was tried.
6. `changes` does not compare hashes, so `encode` encodes again after a patch, and `vouching.rs` keeps its clocks for level 7.
7. Limits 5, 7, 8 and 10 of 0.6.0's list have had no new attempt. Its weakened and unsteady tests are as they were, and [three checks](changed-tests-at-level-8.md) are newly weaker. Most contradictions between the promises and the limits are unsettled.
8. Fifteen open bugs have no failing test.

The emptied voter of `stories` seed 711052 is off the list because a script of the same deadlock passes. That seed was not replayed.

## Not shown

- The targets at size: 5 million filings under a hold, 1,000 seeds with a lasting fault (100 ran), and the 99% bars for import and counted names.
- Many new Rust tests were never run without their fix. For those, the evidence is the bug's script, which fails on 0.6.0 and passes now.
- Most costs are reasoned or were timed on a busy machine. Withholding 1% of filings costs every search [about a third more](uncounted-rows.md) on a shard.
- On a machine with a load of several hundred, nine tests of real processes ran out of time, and one patch was lost for a cause that is unknown.

## What the shared machine taught

Builds were the bottleneck: a full debug build is 77 minutes of CPU, and each choice of `-p` builds its own features again. A node's threads of low priority starve beside compilers unless the test runs in a scheduling group of its own.
Each file had one owner at a time, through a lock. Files that several areas need passed from one author to the next, and three authors edited their own copy of a file while another held it.
