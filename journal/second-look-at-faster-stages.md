# A second look at the faster keyword and dense stages

A tester, a model that wrote none of these changes, compared release builds from before and after them on real clusters. The speed work changed no answer.

## What held

- **Crowds**, about 12,000 searches of 17 shapes on up to 330,000 filings. Exact and near copies were live, sealed, withheld, released, walled or missing from another index. Searches ran under holds and writes, and as the index caught up. Hits, scores, second pages, totals and `left_out` were equal, and no hit repeated.
- **Replicas.** At level 7, 0.6.0 and the new program gave the same bits as replicas of one partition, in approximate dense searches too. Mean recall was 0.99 or more in every phase.
- **Processors.** So did the kernels with AVX2 alone, with neither, and with AVX-512 but no VBMI. The features were masked as each process started. ARM was not tried.
- **Citations** in 40 spellings among scrambled ones, and long, rare and foreign words under roots.
- One `--dump` and one `--mass-seal` run broke no promise. The machine was too busy for their latencies to count. `--drift` was not run.

## What was found

**Two short roots under a connector**, as in `co! /5 re!`, had become dearer than in 0.6.0. Nearly all their rare words' postings are candidates, and each had its list sought and the tfs before it summed anew. They are now taken a list at a time.
The table gives a shard's CPU time as a multiple of 0.6.0's, on the same 600,000 documents, with a second cluster as the control. No test guards it, since only timing shows it.

| | Last runs, on a calmer machine | Earlier runs |
| --- | --- | --- |
| Before the fix | 1.15, 1.19 | 1.21, 1.26, 1.34 |
| After it | 1.05, 1.06 | 1.12, 1.24 |

Two finds came from the test for page marks, and its own tester took them. [A count dropped some true citations](bugs/count-drops-volume-taken-for-call.md), and a counted citation cost four times as much as in 0.6.0.

About 60 other shapes were timed once beside 0.6.0, on clusters with different segments, and the dearer ones again. That is too noisy to rule out a tenth.

## Changed tests

`cells_of_both_kinds_bound_every_tf…` and `blocks_of_every_width_are_dealt…` keep what they asserted, and each asserts more. No other test of these stages changed.

## Leads

- On the same segments, five plain words, `co!` alone and a root of three letters among words cost about 7% more than in 0.6.0.
- Opening a short root copies each rare word's whole `Postings` as their list grows.
- No segment of millions of rows was searched, and no log node was restarted.
