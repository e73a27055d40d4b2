# Phrases and connectors: candidates once, positions last

## The problem

Two real searches in five have a phrase, a citation or a connector. Over two partitions of 10 million, the release spent
142 ms on terms and connectors, 17 on phrases, and 15 on a citation or a passage. It decoded each root five times, found the
candidates once for each stage, and read the positions of every dense candidate, one row at a time.
[The design](../docs/internals/conditions.md) that replaced this changes no stored format.

## Results

Thread CPU in ms for statistics, keyword and dense stages on one partition of 10 million real texts, at rest, on a virtual
machine with AVX-512. "Before" is the tree just before this work. Each pair of builds ran 1,000 searches of a seed that
nothing was tuned on, and the digests of both stages' answers were equal. The host was shared, and one build's times varied
by half between runs. "Before" took 44, 6.8, 5.1 and 4.4 ms in its quietest run, on another seed.

| Kind | Before: three seeds | After | After, under 12,000 writes/s |
| --- | --- | --- | --- |
| Terms and connectors | 85, 62, 53 | 5.3, 4.7, 5.5 | 7.1 |
| Phrases | 13.2, 13.9, 7.4 | 1.4, 1.6, 1.6 | 2.5 |
| Citation | 12.4, 9.3, 5.8 | 0.9, 0.8, 1.1 | 1.5 |
| Passage | 14.7, 14.1, 8.2 | 0.5, 2.0, 0.9 | 0.9 |
| All four, as the workload mixes them | 40, 31, 25 | 2.7, 2.6, 3.0 | 3.9 |

So connectors cost 1/8 to 1/16 of what they did. The aim of 1/20, and of 1.5 ms for the mix, is missed.
"After" includes the work done on the plain search and the dense scan in the same hours.

Other shapes, one run each. Their vectors have nothing to do with their words, which makes the dense stage dearer.

| Shape | Before | After |
| --- | --- | --- |
| 40 model-written queries with roots and connectors | 95 | 6.2 |
| 25 with `AND`, `OR` and `NOT` | 24 | 3.1 |
| 25 phrases among words | 40 | 3.3 |
| 20 citations | 21 | 1.8 |
| 20 quotations | 35 | 2.9 |
| Quotations of eight of the commonest words | 138 | 33 |
| `"of the"`, `"united states"` and the like | 76 | 23 |
| Roots among plain words | 35 | 9.2 |
| Roots of two or three letters, with connectors | 994 | 360 |
| The same among plain words | 222 | 299 |
| 50,000 filings of 4,000 words: connectors; phrases | 25; 3.3 | 4.5; 0.9 |

On the long filings the dense digests differ, for plain words too, so the cause seems to lie in the dense stage's own changes.
A checked run on such filings found every keyword list exact and the dense recall of each kind at 1.000.

## The roofline

A mean search of terms and connectors has 620,000 postings in blocks, 3 bitmaps and 11,000 candidates, and reads the positions
of 580 rows. Testing or setting a decoded row's bit takes 0.5 to 0.6 ns in the second-level cache. A core streams 16.6 GB/s,
and an overlapped miss takes 9 ns.

| Work | Least ms, estimated | Measured |
| --- | --- | --- |
| Statistics: one pass over the roots | 0.45 | 1.3 |
| Finding lists, and narrowing | 0.7 | 1.35 |
| Scoring: the first clause again, and three tfs a candidate | 0.35 | 0.55 |
| Positions | 0.1 | 0.65 |
| Links, and the dense stage's own work | 0.3 | 0.85 |
| All | 1.9 | 4.7 |

Positions are furthest off. A row takes 200 to 700 ns, and its reads are scattered over gigabytes.

## What each change gained

Only the first has a whole run to itself. The others are from timers around each step, in runs on a noisy host.

| Change | Gain |
| --- | --- |
| Candidates once, exact scores for all of them, lazy batches with a sieve, and links, together | Connectors 44 to 6.8 ms, phrases 6.8 to 4.6, citations 5.1 to 1.6, passages 4.4 to 1.1 |
| The guide to a root's words, in place of two binary searches | Finding lists: 0.52 to 0.22 ms |
| Keeping what narrowing finds for scoring | Scoring: 0.71 to 0.53 ms |
| Unpacking with AVX-512, and prefetching blocks | Narrowing: 1.20 to 1.13 ms for connectors, and 0.38 to 0.23 for citations, timed together with its neighbours in this table |
| Hits for words too, and freeing a small set's bits | Within the noise |
| The sieve decides single links, and the dense scan skips the rows that fail | Exact tests for connectors: 98 to 37. The time is within the noise |
| A root's common words keep their sketches in a plain search | 35 to 9.2 ms, with the plain search's own gains |

## What failed

- **Keeping each root's repeated rows** (commit fd0f280, since removed). A root's frequency is the sum of its words', less the
  rows counted twice, which are a tenth of the postings. With 12 bytes a row for them and 8,000 searches to warm up, statistics took
  2.09 ms against 2.11. Half the work was for roots that were not kept, and each of those cost more than before.
  The first trial looked worse still, because the benchmark's warm-up never reached that path.
- **Gathering bits with AVX-512** took 0.63 ns a row, against 0.61 for a plain loop.
- **Closures in the inner loop.** The compiler left one outside the function that has the wide instructions, and narrowing went
  from 1.2 to 1.9 ms. Those loops are plain `for` loops.
- **Sifting all candidates up to 3,000 estimated matches**, not 800, with more scanning in the dense stage: 3.2 ms against 2.9.
- **Remembered statistics flattered the benchmark** threefold, as its commit never moved. It moves every 64 searches.
- The benchmark's checker knew nothing of page marks, and called right answers broken.

## Beside OpenSearch

[`phrases.py`](../benchmarks/peers/README.md#phrases-and-connectors) ran both engines on a million real texts, on a machine that
was overloaded by other work. These are whole servers' CPU in ms a search, net of a search that finds nothing, over three rounds.
The aim was at most half for each kind.

| Kind | Tidemark | OpenSearch 3.5 | Ratio of medians | In an earlier run |
| --- | --- | --- | --- | --- |
| Terms and connectors | 3.5 to 4.7 | 9.3 to 12.3 | 0.45 | 0.35 |
| Phrases | 1.8 to 2.0 | 1.7 to 4.6 | 0.42 | 0.57 |
| Citation | 1.0 to 1.6 | Under 0.8 | Slower | Slower |
| Passage | 0.7 to 0.9 | 1.5 to 2.1 | 0.46 | 0.20 |

Citations miss it, and phrases are at the line. Tidemark's figures are nearly those of ten million texts in the store's benchmark,
and the cause was not found. The run should be repeated on a quiet machine.

[Later work](roots-and-seeks.md) repeated it, found the cause, and took up the first of the ideas below.

## Not tried

- Exact frequencies of all roots in the tally. For each document, count the common prefix of each two neighbours among its sorted
  words; a root's frequency is then a sum over a range of keys. It would remove a quarter of a connectors search, and add to every write.
- Stored lists for roots and word pairs, which is what the commonest words need.
- Bounds that skip candidates when a query has roots. Scoring all of them is most of the time of the widest roots.
