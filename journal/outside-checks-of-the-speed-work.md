# A second look at CI and at the speed work

The tester was a model that wrote none of this code. Builds are of e3c5fdd2 unless another is named. The machine had 32 cores and a load average of 100 to 1,800, so no time here is a measurement.

## Why CI failed on another run of the same commit

It failed twice after passing by hand, and only the last 12 kB of its output were kept, which were those of the Rust tests. So the failing step is unknown. The other steps were then run 22 times on the crowded machine.

| Step | Failed | Cause | Outcome |
| --- | --- | --- | --- |
| The outside checks, with two clerks | 2 of 6 | Each clerk had nine stories, mostly after the faults. The run's 180 s of patience ended first, and `run.made_checks` found a check that was never made | Seven clerks have three each. No limit changed |
| The same, with more clerks | 1 of 4 | A bug: staleness was overstated by over a second. See below | Fixed |
| The outside check of an upgrade | 1 of 2 | Nodes had no core for seconds, and searches missed their 2 s | It runs alone |
| Python | 1 of 3 | The example's search missed its 2 s, at a load of about 400 | It no longer runs beside the Rust tests |
| The bugs' scripts | 0 of 7 | | |

The first is the likeliest cause, since it needs only a slow machine. Runs by hand may also have had their files in memory, where CI had them on one disk with some 2,000 other tests. They now go to `/dev/shm` if there is room.
We found no shared port, and no download but the packages'. The lints and the tests both installed the client, one under the other, and now only one does.

`test_hundreds_of_calls_at_once` never failed, but took 22 of its 40 s. A profile showed httpcore searching for the absent `sniffio` four times in each call. With it installed, 1,000 calls took 2.0-2.8 s of CPU in place of 2.3-4.1, in six alternating pairs.

## Two bugs

**A slow first reply added to staleness for good.** After every node was killed, a held commit's staleness rose from 0.14 s too high to 1.02. A restarted leader took each peer's clock as of its reply, so the median was late, and the difference from its own
clock counted as time that commit times had lost. Each restart added more. A first reading is now the node's own clock, if the reply allows that. In the simulation, 15 restarts on links of 100 ms overstated by 1.7 s before, and now stay under the promised second.
It may be the [old lead](leads-of-0.4.0.md) of 3.2 s. Our first guesses were a drift allowance, and a leader that lost its core between its two clocks.

**Identical vectors held up dense puts for minutes.** That is why `counts_slow_with_deletes` got 429. A trial leaves a query's source out of its list, so copies of the source never raised the bar, and each was compared with the sources of 1,536 queries.
A million of them cost a shard 118 s of CPU while puts waited, and `memcmp` had two thirds of a profile. One look-up for each row now gives the same lists. Puts then waited 19 s in place of 184, for 41 s of CPU; that is one run of each, and the first was on a far busier machine. No test guards it.

## On real processes

| Subject | What was tried | Result |
| --- | --- | --- |
| Word codes | 6,000 pieces of opinions with odd Unicode, and five texts of up to 8 MB, read back before and after a kill. 3,000 searches with snippets, passages and totals, on a fresh cluster and on one with two partitions and a history of edits. 4,500 searches of a text beside its copy with a Cyrillic tail, which forces a zstd frame | No difference |
| The guard | 34 rounds of damage under searches, with the other replica paused: by `write`, a hard link, a mapping that is closed or kept, and beneath a loop device before a page-out | No wrong answer in about 38,000. Twice the bytes aborted the shard, as documented. In 11 rounds the damage was not noticed: one of 22 kB, and 10 of the device's 18, where it seems that no page was read again |
| The dense rule | 600 searches under holds from before, during and after a drift, on each replica alone, after a refill, and during and after splits to 2 and 4 partitions | The same bits. Recall was 0.993 or more, on made-up clusters |
| Fair shares | A light key beside 400 connections of ordinary searches, connectors, exact scans, large pages, reads or checks | No wrong answer. One run, on cores that other programs shared, refused it 17 of 71 beside connectors and 1 of 150 beside ordinary searches. A second refused none of 827. **This needs a quiet machine** |
| Routing | Writes, deletes and searches with their sessions, while one of three replicas ran a tenth of the time | 744 searches, none missed or wrong |

## Second readings

- **`guard/trust.rs`** has no hole that we could find. Each cache that a gather or fetch fills follows `verify_reads`, is made in `checked_apart`, has its own checksum or comes from the heap. Nothing enforces that for the next one.
- **`replays.rs`** did not judge an approximate hit that the record lacks, and keyword hits diluted its recall. Such a hit must now have the hold's revisions and be unsealed, and recall counts only searches without text. It is 0.999, and the bound stays at the promised 0.95.
- **`stored_veils.rs`** drove the upgrade's sweep itself, so it would have passed if the cluster never swept. It now first waits for the cluster. It also demands that a higher revision ends a veil without a release.
  One comparison is looser: token vectors that are put again may differ by one part in 2,048, since their scales now have 16 bits.

## The reviewers' scripts, and relevance

214 of 236 behave, with the legal ranking. Those are all 11 of parts 1 and 2, `hold_leaks_memory` (10 bytes a filing, against its bound of 75), the three that download, and three that need old programs.
Of the other 22, one is `counts_slow_with_deletes`, which behaves with the fix above. Its search without `total` still took twice as long after the redactions, which is not traced. The rest are the 21 that [the design outdates](checks-of-0.6.0.md); two of those were run without their old programs.

`relevance.py` with seed 2 and the legal ranking gives the figures of [ranking.md](../docs/ranking.md#quality-and-cost) in all nine kinds, to two places.

## Seeds

100 seeds of `upgrades` pass, from 710,000, at 0930b035. At the lowest priority they took half an hour, so the other 400 and those of `stories` and `rules` are still to be judged.
