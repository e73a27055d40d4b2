# A replay misses neighbours once most of its hits are sealed

## Found by

A review of a test that had been loosened. `later_seals_only_remove_hits_and_the_list_stays_full_and_good` had gone from a tolerance of 0.9 to 0.4 when the least number of cells that a search scans fell from 50 to 12.

## How it showed

At 0.9 that test has a recall of 0.91, but no audit sets over 0.09, and there it has 1.000. So we tried the tolerances that audits do set, sealing a search's best rows after its commits.

| Partitions | Rows in each | Topics | Recall with no seal | The lowest, and the rows sealed in each partition |
| --- | --- | --- | --- | --- |
| 1 | 60,000 | 4,096 | 0.979 | 0.969, 30 |
| 2 | 60,000 | 4,096 | 0.987 | 0.968, 30 |
| 8 | 60,000 | 4,096 | 0.991 | 0.831, 30 |
| 32 | 60,000 | 4,096 | 0.998 | 0.909, 20 |
| 8 | 60,000 | 100,000 | 0.990 | 0.974, 20 |
| 8 | 420,000 | 4,096 | 1.000 | 0.993, 30 |

With eight partitions it is low from about 80 to 300 of the cluster's best. The same seals before the pinned commits leave 0.98 or more, so it takes a hold, a cursor or an `at`. Smaller topics bring two partitions to 0.93 as well. These figures are from the model of one partition in the vector tests.
On a real cluster of eight partitions and 240,000 filings, a held search had 0.999, and 0.78 once its best 180 were sealed.

## Cause

A later seal may only remove hits, so a neighbour that the first search missed stays missed, down to the end of the first band. A partition of eight is searched for its 13 best rows, but its band has 35, as any of those may have been a hit.
Where the best are one small topic, the search stops early, and misses many of the rest.

## Fix

Under codebooks of version 5, a partition searches for 16 rows more than each band has, at least.

Earlier codebooks keep their rule, so that their holds answer as before. But once a quarter of a partition's share has been sealed, that partition
searches exactly. The count is of the rows that the first pass ranks best, so it depends neither on the files' layout nor on the depth asked for.

| Exact once this much of the share is sealed | Lowest recall measured, with two partitions |
| --- | --- |
| Half | 0.948 |
| A quarter | 0.968 |

The exact search can bring in a neighbour that the first one missed. That pushes out an unsealed hit only if the missed neighbours outnumber the sealed hits,
and a search misses about 1 in 50 where 1 in 4 is sealed. Going exact at the first later seal would lose that margin. The test is
`later_seals_leave_a_good_list_under_a_codebook_of_an_earlier_version`.

## The exact search did displace hits

That margin was only an average. In the model of one partition of 30,000 rows, a third of its share was sealed: its best rows in half of 300 searches, and its last in the others. In 9 of them an unsealed hit lost rank,
and at the end of the cluster's list that costs a candidate its place. Promise 8 lets a seal free only the sealed filing's place.

So a thinned search still scores every row, but lists a missed neighbour only for a sealed row of its own that scored higher. Above any score there are then no more rows than before the seals, and no hit loses rank.

| Thinned searches | Searches with a hit that lost rank | Lowest recall with 2, 8 and 32 partitions |
| --- | --- | --- |
| Exact | 9 of 300 | At least 0.95 in each |
| Substitutes in the first band alone | 0 | 0.908 with 32, where the later bands miss rows too |
| **Substitutes in every band** | 0 | 0.968, 0.986 and 1.000 |

It costs a scan of the partition for each band, where the exact search took one. That was not timed, and only held searches under old codebooks pay it. The test is `later_seals_lower_no_rank_under_a_codebook_of_an_earlier_version`.
The same number of recorded searches of 0.1.0 and 0.2.0 differ from their records as before, 45 and 12, within the same bounds. A partition that would run short still becomes exact, as promise 8 says.

## Test

`later_seals_leave_a_good_list_at_the_tolerance_that_an_audit_fits` had 0.93 with two partitions, and 0.79 with eight. The loosened test now judges each of its four kinds of search alone.

## Cost

A version of the codebook. In the model, on a busy machine, the dense stage of every search took 1.8 to 3.1 times as long with eight partitions. With two it took 1.9 to 3.7 times, in a trial that sought a quarter more rows than the fix does.
To spare searches that meet no later seal, a partition would have to learn the cluster's
hundredth score before the seals, and search again only below it. That is one more round between gateway and shards, and has not been tried.

## What failed

Widening only the searches that meet later seals was rejected. The wider search finds neighbours that the first missed, and they would displace hits that are still unsealed.

Audits were made to measure the band's last rows too. The tolerance fell to 0.004 or 0 on ordinary data, where searches then read nearly every cell, and yet recall stayed at 0.949 with eight partitions and 0.909 with 32.
Sketches hide 2.5% of those rows even at a tolerance of 0.

Searching for a fixed multiple of the candidates did not do either: twice as many left eight partitions at 0.88, and four times left 32 at 0.94.
Growing the later bands from the deeper first search moved their ends, and failed the loosened test.
