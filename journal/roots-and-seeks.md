# Roots counted as writes arrive, and few rows kept as lists

## The problem

After [candidates were found once](conditions-once.md), searches with a condition still took 4 ms of the mean search's 11.2, over two
partitions of 10 million. The aim was 1.3: 5 ms for terms and connectors, 2.2 for phrases, 1.2 for a citation and 0.8 for a passage.
Timers around each step showed a quarter of a connectors search going to the frequencies of its roots. A citation made several
passes over a bit for every row. Roots of two or three letters took a third of a second.

**The aim is missed.** On 64 cores, partway through the dense stage's own changes, connectors went from 18 to 11.7 ms, phrases from 6 to 4.5
and citations from 3.9 to 1.9. No stored format changed, so the disk cost is nothing.

## Results

Thread CPU in ms for the statistics and the keyword stage, on one partition of real text with 11.4 million rows, dead ones included, in 10
segments. It ran on a virtual machine with 8 Zen 5 threads. "Before" is 3bd76cb, and "after" is that with only this work, so the dense
stage is the same in both. Both prefetch into the first-level cache. The machine's speed drifts by half, so at rest the two ran at the
same time and traded cores twice a second. There were 2,500 searches for each of three seeds that nothing was tuned on, and all digests were equal.

| Kind | At rest: before | After | 8 searchers under writes, in turn: before | After |
| --- | --- | --- | --- | --- |
| Terms and connectors | 6.4, 6.6, 6.2 | 3.7, 3.8, 3.9 | 5.4, 5.9, 8.8 | 3.5, 4.4, 4.8 |
| Phrases | 1.6, 1.6, 1.5 | 1.1, 1.1, 1.2 | 1.4, 1.5, 2.2 | 1.0, 1.3, 1.4 |
| Citation | 1.04, 1.06, 0.91 | 0.66, 0.66, 0.71 | 0.95, 1.05, 1.57 | 0.65, 0.84, 0.88 |
| Passage | 0.71, 0.78, 0.65 | 0.46, 0.50, 0.49 | | |

The dense stage added about 2.2, 1.1, 0.3 and 0.1 ms, before and after. The statistics of a search with no root take 10 to 15 µs.

Other shapes, at rest, with 8 to 100 searches each. They include the making of a filter's index on first use, so they are noisy.

| Shape | Before | After |
| --- | --- | --- |
| Model-written queries with roots and connectors | 8.4, 9.5, 9.1 | 5.6, 5.7, 3.6 |
| With `AND`, `OR` and `NOT` | 3.4, 5.2, 3.2 | 3.0, 2.6, 1.7 |
| Phrases among words | 2.8, 4.6, 3.1 | 2.6, 2.7, 1.6 |
| Citations | 1.9, 1.8, 1.6 | 1.2, 1.4, 1.0 |
| Quotations | 3.6, 4.3, 6.6 | 3.2, 3.2, 3.1 |
| Quotations of eight of the commonest words | 38, 76, 37 | 39, 51, 21 |
| `"of the"`, `"united states"` and the like | 3.7, 6.2, 12.5 | 4.7, 5.2, 6.6 |
| Roots among plain words | 10.0, 11.7, 9.2 | 14.3, 8.4, 5.2 |
| Roots of two or three letters, with connectors | 438, 333, 331 | 128, 125, 106 |
| The same among plain words | 864, 675, 672 | 89, 103, 83 |
| 50,000 filings of 4,000 words, with the dense stage, in turn: connectors | 5.7, 3.8, 3.0 | 5.2, 3.7, 2.7 |
| The same: phrases | 1.2, 1.3, 0.8 | 1.0, 1.0, 0.6 |

## The frequency of a root

| Option | Why or why not |
| --- | --- |
| A count for each node of a segment's dictionary | Dead rows must be taken off at any commit, which needs the postings again |
| The common prefix of neighbouring words, summed over a range of keys | Needs a sorted table with a history, and a sort of each text's words |
| Every prefix as a key of the tally | About four times the tally's work for each write |
| Counting a root once a search has asked for it | Fast only for traffic that repeats |
| **Counts for the corpus's common prefixes, the stems** | A rare root is cheap to count from its postings anyway |

The first four were judged on paper. With stems, the statistics of a connectors search fell from 2.0-2.4 ms to 0.08. They take 0.17 to 0.48
in half a minute under writes, which includes the seconds before the stems are counted.

**A write got dearer**, by 3.5 to 4.2 µs on each replica, where applying it took 16. That is 6% of a core at 15,000 writes a second, against half a core
saved at 300 connectors searches a second. It pays from about 35 of those a second. A shard that is never asked for common roots pays
nothing, but one that has stems keeps them until it restarts. The first version, with stems down to 1 row in 4,096 and a hash look-up for each new
word, cost 5.5 µs by its profile. The estimate had been 1.5.

## What each change gained

| Change | Gain |
| --- | --- |
| Stems | Above. The keyword stage loses some of it back, as counting used to bring the roots' lists into the cache |
| Few rows as a list, searched sixteen at a time | Narrowing: citations 0.35 to 0.16 ms, phrases 0.51 to 0.26. The machine was a third quicker in the second run, so only part of that is real |
| All segments' look-ups overlapped | Opening: connectors 0.56 to 0.32 ms, citations 0.15 to 0.08, in the same two runs |
| A phrase's words linked up to three apart, and an exact sample | `"claims and claims"` went from 778 to 28 ms. Both its pairs are common, so it had passed the sieve and been taken for a common phrase. The slowest of some 20,000 phrase searches under writes went from 730 to 116 ms |
| Proofs | Of 1,900 rows that a phrase search sifts, 2 need the exact test |
| The sweep | Short roots with connectors 171 to 113 ms, and among plain words 438 to 101 |
| Unpacking a block in the order of its four streams | Unpacking went from 4.4% of a profile at rest to 1.6% of one under writes. It was not timed alone |

## The roofline

On these machines setting one bit in the second-level cache takes 0.75 ns, a line among a batch of random ones 15 ns, and a miss that
waits alone 300 ns or more. For a mean connectors search in that partition:

| Work | Least ms, estimated | Measured, in a quick minute |
| --- | --- | --- |
| Statistics | 0.01 | 0.07 |
| Opening 210 lists and 6,700 strays | 0.1 | 0.23 |
| Narrowing: 240,000 bits set, 2,000 blocks searched, 1.4 MB of bitmaps | 0.5 | 1.2, and 0.2 for filters |
| Scoring 13,000 candidates | 0.4 | 0.64 |
| Positions of 650 rows, at some 30 lines each | 0.3 | 0.7 |
| All | 1.3 | 3.1 |

So even the roofline of this design leaves half the aim of 2.5 ms a partition for the dense stage, which took 1.6. None of the keyword stage's functions has over 5% of the profile.
A tenth of the searches, with 90,000 candidates each, take two fifths of the time.

## What failed

- **We expected lists and seeks to halve the keyword stage of connectors, and it fell by a tenth.** A root has some ten lists in a
  segment, and each is searched for every candidate.
- **Hits for every tested term** (e6d6d1d, since removed) seemed to cut the time for positions by 15% between two runs. Timed against the same searches
  in one process, it gained nothing: 4.88 ms with it and 4.84 without. Nor did prefetching each line twice.
- **Tuning.** Twenty variants of the thresholds and prefetch distances took turns in that process. None gained more than 3% for connectors.
- **Sweeping each list window by window.** Most of a short root's lists have a few postings in a window, and were unpacked again for
  each. Dealing them into windows first took short roots from 132 to 92 ms, in separate runs.
- **Testing all of up to 800 matches made long filings 15% slower than before.** Their rows cost the same in any order, so there the limit is 200.
- We suspected that the hypervisor forbade loads to pass stores, which would make every branch-free loop slow. A small test said no.

## Beside OpenSearch

[`phrases.py`](../benchmarks/peers/README.md#phrases-and-connectors) ran once on a quiet virtual machine, with a million real texts and
OpenSearch 3.5. These are ms a search over three rounds, one search at a time. The aim was at most half for the keyword stage.

| Kind | Index: Tidemark | OpenSearch | Ratio | Whole server: Tidemark | OpenSearch | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Terms and connectors | 0.93 to 0.99 | 7.41 to 7.98 | 0.13 | 3.69 to 4.29 | 11.63 to 13.00 | 0.34 |
| Phrases | 0.33 to 0.36 | 1.50 to 1.62 | 0.23 | 2.83 to 3.33 | 3.37 to 5.41 | 0.66 |
| Citation | 0.20 to 0.23 | 0.57 to 0.64 | 0.36 | 2.29 to 2.88 | 2.03 to 2.49 | 1.31 |
| Passage | 0.17 to 0.19 | 1.18 to 1.26 | 0.15 | 2.31 to 2.41 | 2.21 to 3.20 | 0.78 |

The keyword stage meets the aim for every kind, and the whole server only for connectors. Tidemark's five processes spend over 2 ms outside
the index on a lone search, idling included, and OpenSearch about as much.

That is also why a million texts had seemed as dear as ten million. The script used to subtract the CPU of a search that finds nothing from the
whole server's. That left the cost of hits, and the noise of the subtraction, in the figure. Run that way just before, it gave ratios of 0.23, 0.62 and 0.08
for connectors, phrases and passages, and for citations 0.66 to 1.96 ms against less than nothing for OpenSearch. The measure was changed after that run.

## Not tried

- **Lists of common word pairs, or a byte of each posting's next word.** Quotations of the commonest words sift up to 470,000 rows at 160 ns
  each, and only these would end that. By estimate they take 25 to 60 bytes a document, which the disk's limit lacks, and add to every merge.
- **Stored unions for roots.** They would spare narrowing, but scores and positions need each word's own list.
- **Bounds that skip candidates.** The dense stage needs all the candidates, and a root's positions need its hits, so little would be left to skip.
- **Dropping the stems** when searches stop asking for roots.
