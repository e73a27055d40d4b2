# The cost of a write

**Problem.** On 64 cores a write cost 143 µs over three copies, which is 13 cores that searches did not get. A copy spent 29 µs on
each write of the stand-in, against a roofline of 1.5. We wanted at most 20, and aimed for 10.

[A later entry](short-lists.md) goes on from here, and [another](cheaper-loops.md) after that.

**Method.** One eight-core AMD EPYC virtual machine ran `tidemark up` with one partition and one replica, and `tidemark bench run` with
almost no searches. Its speed varied twofold from minute to minute, so compare only neighbouring figures. "Before" is the main branch
just ahead of this work. "After" includes other changes of the same hour, among them sketches, lists without impacts and saved tombstones.

## The result

µs for one op on one index. A copy is the sum of applying, checkpoints and compaction, without about 2.5 µs in its network threads. Each
figure is one run of 45-60 s.

| Runs | | Before | After |
| --- | --- | --- | --- |
| Stand-in, 2 million documents, 15,000 writes/s, alternating | **A copy** | **39, 37, 33** | **25, 24, 26** |
| | Of that, applying keyword writes | 15.9, 16.1, 15.0 | 11.2, 10.8, 10.7 |
| | Three log nodes | 31, 30, 29 | 26, 26, 25 |
| | Gateway | 22, 22, 21 | 21, 20, 20 |
| | Acknowledged, p50 in ms | 32, 32, 29 | 42, 40, 41 |
| | Acknowledged, p99 | 119, 142, 124 | 180, 173, 217 |
| | Searchable, p99 | 311, 338, 348 | 393, 330, 442 |
| Stand-in, 7,500 writes/s, both clusters at once, without the last two rows below | A copy | 41, 43, 46, 44 | 34, 31, 36, 34 |
| Real text, 3 million documents, the same | A copy | 32, 34, 24 | 29, 25, 18 |
| | Three log nodes | 48, 39, 26 | 38, 31, 20 |

**A copy costs about a quarter less, and a third in the last runs. We did not measure 20 µs on the stand-in.** The best ratio, 0.68, would make 29 into just
under 20, but that is arithmetic on short runs, in which compaction is uneven. The target of 10 is far off. Writes stay well within 1 s, and
on this crowded machine miss the targets of 100 and 250 ms both before and after. With both clusters at once, the
worst searchable p99 was 778 ms. The keyword index's merge policy was not changed.

## What each change gains

Here µs are for one write to each of the three indexes, of about 110 on a shard. They come from profiles or from
`cargo bench -p tidemark-keyword -- writes`, mostly of one run, so they are rough.

| Change | Gain | Price |
| --- | --- | --- |
| Commits 40 ms apart under a stream | Log nodes 69 to 57. Voters answer up to half as many polls, however many partitions there are | 10 ms on an acknowledgement, and more at p99 |
| A beat of 120 ms, not 80 | At 160 ms (`d094097`), applying keyword writes went from 45 to 38, with the row above | Writes show later. 160 ms missed 250 ms by too much |
| Reusing removed files' pages | Zeroing pages went from 13-24 to about 5. It is more while the store grows, or just after a start | See below |
| A zstd dictionary for short texts | Packing 8.4 to 4.8, and unpacking about 1 less each time. Real puts shrink from 401 to 310 B | The stand-in's grow from 365 to 407 B |
| Rearranging fields at the cost of the rows taken | About 6. Each small dense segment had swept all keyword rows and sorted all their dates | |
| A key map that can be prefetched | About 1 | |
| Prefetching a word's slot while the text is still being read | A build 11.0 to 7.6 on the stand-in, and 12.1 to 9.7 on real text | |
| Reading ordinary words 64 bytes at a time | About 2 on real text | A second path, tested against the first |
| Merging a thousand postings at a time | About a quarter of a merge on real text. None that we could see on the stand-in | |
| Finding a saved tombstone by its key's value | Halving had cost 3 | |
| Moving a counted word to its first slot, and prefetching further ahead | Not measured apart | |

## Fresh pages

The largest line of the profile was the kernel zeroing pages for new files, at a tenth of memory's speed. These machines report free pages
to their host after two seconds, and the host must then supply them again. Writing 256 MiB in pieces of 2 MiB:

| Into | ns a byte |
| --- | --- |
| Fresh pages | 3.5 |
| Pages that a removal freed up to 1 s ago | 0.3 |
| Pages freed 5 s ago | 3.3 |
| Fresh pages, in pieces of 64 KiB | 1.2, but searches would lose their huge pages |
| A file that is overwritten | 0.1 |

Overwriting old files is cheapest, but would change bytes that a search or a peer may still have mapped. So a removed file stays open,
and gives up its cache just before each write. That holds its blocks for up to 30 s, and is done only where Linux says that it reports
free pages.

### Spare pages in a hole

Keeping a removed file open failed where it mattered. It needed twice its size free on the disk, which a shard of 10 million documents on a
disk of 23 GB never has, and it kept old content for 30 s. So the pages are freed and at once taken again, by reading a nameless sparse file.

| 10 million documents under 15,000 writes/s, 45 s, one run each | Written, MB | CPU in `write` and in taking pages again, ns a byte |
| --- | --- | --- |
| Removed files kept open | 3,887 | 2.6 |
| A hole | 4,499 | 1.2, of which 0.5 reads the hole |

Reading the hole was five times dearer than we guessed, probably because its pages are zeroed twice. An anonymous pool would be cheaper, but counts as memory that can't be paged out.

## A second round on the store

These came from a profile of a real shard with 1-2 million documents. None was timed by itself; the gains are their lines' shares of that profile, in µs for one op on one index.

| Change | Gain |
| --- | --- |
| A document waits to be pruned once, not once for each edit. A much-edited one had moved its whole history at every commit | 0.3 |
| A merge notes its reads by the 2 MiB, and no longer reads its inputs through first if they are known to be sound | 0.3 |
| Entries are packed by hand, and what spills from them is prefetched | 0.1 |
| A locator's slots are prefetched as it is built | 0.2 |
| A dead row's id counts at the mean length, which spares a cache miss | 0.1 |
| Gaps are pruned a few seconds at a time. Every step had gone over all seconds with a closed gap, under a lock that searches need. With deletes all over an old corpus that is 100,000 of them | 0.3, and growing with the corpus's age |

With the keyword index's changes of the same hours, by the method at the top (2 million documents, 15,000 writes/s, one run of 40 s each):

| µs for one op on one index | Keyword | Dense | Token | A copy |
| --- | --- | --- | --- | --- |
| Before (`67167cc`), after 80 s | 14.1 | 11.2 | 3.1 | 28.4 |
| The first three changes above and the fifth, after 80 s | 11.9 | 9.0 | 2.5 | 23.4 |
| All, with second cells and merging by demand, after 100 s | 13.6 | 5.0 | 3.3 | 21.9 |

A codebook's move was under way in the first two, and perhaps in the third, so the dense figures are high and not comparable. **20 µs was not reached.**

The gateway and the log nodes were profiled and not changed. At 15,000 writes/s on one machine they took 14 and 20 µs a write. A fifth to a third of that is threads being
woken, which follows the batches and not the writes, and a fifth of the gateway's is choosing dense cells.

## A third look, with no gain

One partition of 700,000 real documents was profiled under 15,000 writes/s. The leader's check for [rivals](rivals-at-the-leader.md) was under 0.1% of the samples, and a shard's `read` was 0.0 µs a write.
Applying is flat: its largest line, the count of stems, is 6% of it. Two small changes were tried, and are kept as [a patch](cost-of-a-write.patch).

| Change | Its line in the profile | Result |
| --- | --- | --- |
| One binary search for a document's version at a commit, in place of three | 7 to 9% of applying, with its callers | 7.2% against 6.9% in the one pair of profiles that could be compared. The cost is probably the cache misses, which stay |
| The runner-up bounds the choice of a second cell, and the remaining centroids are prefetched | A quarter of encoding a dense put. Two thirds of that waits for a centroid's row | Not measured, and its test has not been run |

The machine's load was 150 to 440 during all seven paired runs, so their µs a write say nothing. By their lines, both changes together could save 3% of a write at most.

## What failed, or was left

| Idea | Result |
| --- | --- |
| A branch on whether a word is new, in place of code without one | No difference on either workload. Not committed. |
| Loading a batch's slots in a loop of their own, in place of prefetching | In a small test, 25 ns a slot against 11-16. |
| Fewer network threads | With 8, 2 and 1, the log nodes' threads took 49, 39 and 35 µs, and the gateway's 30, 23 and 21, in one run each. Left alone: a large cluster's barriers need the threads. |
| One stream for all three indexes | Not built. A shard's network threads were 7 µs of the 110, and it would tie the indexes' delays together. |
| A list of words for each row, so that an old revision is not split again | Not built. It would save about 6 µs on real text, for 176 B a document and a lexicon from which sealed words must be purged. It is the largest step left, with a mutable delta. |
| Statistics for each step, not each commit | Not built. A search pinned inside a step would count from the postings, just when replicas are lagging. |
| Fewer heartbeats | Not changed. A node sends one a second. |

**Wrong guesses.** We took the slow loops for a processor that could not reorder loads, and then for prefetches being dropped. Small tests
refuted both: the caches are simply cold at the start of each step, and a wrongly guessed branch costs 10 ns. We also expected the log's cost to follow
its commits. Three idle log nodes already take 0.3 of a core, and each batch costs four calls and three syncs whatever the pace of commits.
