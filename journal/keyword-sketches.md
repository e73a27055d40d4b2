# Keyword search for real text: sweeping sketches

[A later entry](keyword-sweep-costs.md) corrects this one's roofline, and has the present figures.

## The problem

The [second executor](keyword-search.md) was built for the stand-in, whose queries nearly always have a rare word. Real
queries are 2-20 consecutive words of an opinion, of which about nine are in at least 1 row in 256, or pasted paragraphs
with some sixty. On 64 cores the release spent 12.4 ms on words and 36 ms on a paragraph, over two partitions of 10
million. The aim was an eighth of that, half the cost on the stand-in, and ten partitions at 1.4 times the cost of two.

**None of the three was reached.** Words cost 1.7-1.8 times less, paragraphs 1.3-1.7, and the stand-in 1.04-1.1. Ten
partitions cost about twice what two do.

## Method

`cargo bench -p tidemark-keyword -- searches` on 10 million documents in 22 segments, depth 70, on an 8-core AMD EPYC
virtual machine (Zen 5, about 3 GHz). Other tenants moved its timings by up to 70% from one minute to the next. So the
builds being compared ran at once, on one core, and only ratios within a row mean anything. Their scores had the same
sums in every run, and the store's benchmark gave the same digest for 1,500 searches of every kind.

| Mean µs, seeds 1, 2 and 3 | Release's executor | Sketches | p99, medians |
| --- | --- | --- | --- |
| Real words, with the workload's filters | 2,257, 2,811, 2,620 | 1,274, 1,641, 1,433 | 10,438 to 3,499 |
| Real paragraphs | 12,802, 18,285, 13,005 | 9,784, 10,557, 8,556 | 29,603 to 20,760 |
| Stand-in, standard mix | 1,137, 784, 800 | 1,096, 731, 724 | 3,504 to 2,193 |
| Stand-in, 9-24 words | 1,533, 1,474, 1,589 | 1,148, 1,227, 1,288 | 4,029 to 2,307 |
| Stand-in, seven common words | 2,094, 2,061, 3,458 | 1,160, 1,122, 1,994 | 3,436 to 1,787 |

In the store's benchmark, with 5 million documents under writes and six searchers, words took 1,054 µs (p99 2,615).

The stand-in's median search is 11-17% dearer; its gain is all in the tail. Other shapes, in one run each:

| Real words, mean µs | Release's executor | Sketches |
| --- | --- | --- |
| One to three courts; 40 courts of 200 | 3,616; 2,712 | 2,176; 2,637 |
| Years; courts and years; one case | 3,061; 5,262; 2,621 | 2,298; 2,378; 1,017 |
| Dates that pass 50%; 1%; 0.01% | 2,346; 3,431; 3,303 | 1,847; 2,077; 1,146 |
| 1,024 words | 277,506 | 252,882 |
| Depth 2,000 | 5,970 | 3,579 |
| 500,000 filings of 2,000 words; the same with paragraphs | 779; 3,470 | 674; 2,793 |
| AVX2 only | 5,854 | 3,833 |
| Portable | 10,495 | 9,475 |

## The design

A row that ranks has most of the query's heavier words, and no single list is short, so some four lists must be read
whole. The release read each as a bitmap and a byte for each posting, and probed the others in three dependent loads.
Its bound for a list that it had not read came from the best posting in 16,384 rows.

A *sketch* gives four rows one byte: which have the word, and a class for their greatest tf. Adding 256 rows takes ten
vector instructions, a probe takes one or two loads, and the bound for an unread list comes from the best of 256 rows.
There is no cost model: how many lists are swept follows from how many strips stayed alive in the last window.

Sketches are made in memory and not stored. That needed no new format, gave the release's files the gain at once, and
puts them in huge pages. **The price is about 165 bytes a document that cannot be paged out.** Storing them in the files
would end that, and is the next thing to try. We held back because this benchmark's files have small pages, where a probe
waits for the page table too, and saw only later that a store's files get huge ones. Small pages also cost the release's
executor 3-8%, so the gains above are a little too high.

| Words that get a sketch | Process memory, MB | Words | Paragraphs | Stand-in |
| --- | --- | --- | --- | --- |
| 1 row in 256 (chosen) | 2,004 | 1,588 | 10,712 | 971 |
| 1 in 128 | 1,414 | 1,742 | 11,808 | 1,044 |
| 1 in 64 | 1,002 | 2,163 | 15,740 | 1,156 |

## The roofline

On this machine a streamed cache line costs 2.3-3.5 ns, a prefetched random one 5, and a dependent miss 220. The ten
instructions for a strip take 1.6 ns in a loop by themselves.

| 10 million rows | Strips added | Memory, at some 35 bytes each | Instructions | The sweep at its quickest | The whole search |
| --- | --- | --- | --- | --- | --- |
| Words, no filter | 160,000 | 260 µs | 260 µs | 620 µs | 1,060 µs |
| Paragraph | 1.4 million | 2.3 ms | 2.2 ms | 4.7 ms | 7.9 ms (median) |

So the sweep takes about the sum of its two limits, or 2.1-2.4 times either. Even at the limit, this design would be some
3.5 times quicker than the release and not 8. That needs fewer strips, and so rows stored in an order that puts the words
of a query together, which was not tried.

## What each change gained by itself

| Change | Result | Kept |
| --- | --- | --- |
| Sketches, a strip at a time, from intrinsics | Words with no filter: 2,363 to 1,660 µs, in separate runs | |
| Four strips in registers, and two instructions for a masked add where the compiler made four | The sweep: 978 to about 850 µs, in separate runs | Yes |
| A load apart from `vpexpandb` | 1.78 to 0.56 ns alone; the sweep: about 850 to 650 µs | Yes |
| Filters as masks, from an index of each column | Half the rows, with no mask, sweep 192,000 strips; a tenth, with one, 175,000. One case: 2,581 to 749 µs | Yes |
| Finalists' cells read a strip at a time | 1,024 words: 1,179 to 291 ms. Paragraphs: 12% | Yes |
| Prefetch each segment's first strips; read tiny columns whole; find a list without reading its table | 15% on 2 million documents, 3% on the stand-in's 10 million | Yes |
| Pass over strips whose rare postings cannot reach the threshold | 4% on the stand-in | Yes |
| Portable: add only the cells that a strip has | 21,892 to 9,475 µs | Yes |
| Add up the alive strips again, in place of storing every strip's sums | A third fewer instructions outside the lists, and no change | No |
| 4 zones in a small segment, not 16 | No change | No |
| Prefetch 128 or 2,048 strips ahead, not 512; sweep more or fewer lists | Under 4% | No |

## What failed

**Coarser bounds first.** Summing each list's best over a few rows is far cheaper than summing rows, so we counted the
strips that would survive it, of 40,000, with every list added.

| Rows that share a bound | 1 | 4 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- | --- |
| Words | 252 | 2,868 | 8,484 | 15,460 | 25,264 |
| Paragraphs | 1,555 | 27,869 | 36,879 | 38,749 | 38,947 |

Common words meet by chance in any few rows. Block maxima are no use on such queries, and four rows already need all
ten lists where single rows need five.

**Our estimate was four times too low.** We expected 1 ns a strip, from four instructions a cycle at 4 GHz. We then blamed
disabled store bypass (a test showed it enabled), the work for each zone (fewer zones changed nothing), and memory
(repeating each query gained 10%).

**Long queries first got 2.6 times dearer.** Every list rounds up, so with 150 words in a row, 140,000 rows reached 255.
They still do; they are only cheaper to score.

**Fewer segments were not worth their merging,** by arithmetic alone. A segment costs a search about 10 µs. Growing
threefold and not sevenfold would leave about 14 segments in place of 18, for two more merges of each row. With two
partitions at 2,400 searches and 12,000 puts a second, that saves a replica a tenth of a core and costs 0.07. It would
gain under a tenth with ten partitions, and slow every bulk load. So the policy is unchanged.

**Small partitions.** On 2 million documents at depth 23, words took 517 µs against the release's 1,006, and the stand-in
285 against 286. Five of those cost twice what 10 million do. About half is paid for each segment whatever its size, and
the threshold is lower. A floor shared between partitions was not built.

## Ties and crowds

Ties fall in the order of keys, which also choose the partition, so hundreds of identical documents made the gateway ask
the first partition twice. The order is part of old answers and cannot change. A partition's list instead goes on past
its depth while scores tie, and the gateway knows that what is left scores less.

Sealed rows are found by the first search that is offered them, and masked out of later ones. **Rows that another index
has yet to receive are still scored and looked up by every search,** and that cost was not measured. A set of them would
have to be exact at each view, and the lagging index changes it with every commit.
