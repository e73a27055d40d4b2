# Sketches in the files

**Problem.** The [sketches](keyword-sketches.md) of common words were made in memory: at each opening, after each merge on disk, and
in a new segment by the first search for each word. They were 165 of a shard's 650 bytes a document that cannot be paged out,
against a limit of 500. But the disk had a limit too, of 2,000, and the stand-in was at 1,940.

## The design

A sketch is a string of bytes just before its word, with its length at its end. So the two cache misses of a look-up, the slot and the
word, also find the sketch. The writer knows nothing of what is inside. A file records the number of its layout; if that is not
the present one, its sketches are made in memory by the same function, and a merge rewrites the file when nothing else is due. The
layout changed within twenty minutes of landing, and no store had to be loaded again.

| Real text, 10 million documents, the store's benchmark | Bytes a document that cannot be paged out |
| --- | --- |
| Just opened | 224-276 |
| After searches under writes | 313-346 |

On a real shard with 3 million of the stand-in, one run each, the figure fell from 1,020 to 672. The earlier run was also overloaded.

## Where the bytes are

Bytes a row in one large file. The parts of `k.words` are arithmetic on its dictionary's counts.

| | Real text, 800,000 rows | Stand-in, 470,000 rows |
| --- | --- | --- |
| Text | 254 | 368, and 324 without the dictionary |
| Positions | 110 | 96 |
| Sketches, in their first layout | 139, of which 94 are heads and peaks | 102, of which 75 |
| Bitmaps | 69 | 49 |
| tfs | 65 | 73 |
| Blocks of rows | 40 | 90 |
| Fields as JSON | 51 | 36 |
| Words, their order and slots | 6 | 57, and about 13 in a file of 2 million |
| Keys, ids, lengths and ends | 42 | 42 |

Rows that are dead but retained add 7% at the workload's rate of writes, and garbage comes on top of that.

## Winning the room back

| Change | Bytes a document | Price | Kept |
| --- | --- | --- | --- |
| A tenth of garbage, not 15% | About 115 | [More merging](merging-by-demand.md) | Yes |
| No text dictionary where the letters are not English | 49 on the stand-in | 2-3 µs to pack, and 0.7 to unpack | Yes |
| Counts of lengths, not each row's | 5, and 4 of memory | | Yes |
| Sketches only for 1 row in 128 | About 50 | Searches take 1% longer on the stand-in, and 3.5% on real words | No. It is the next step |
| zstd's lazy strategy, which chooses its tables | 52 a row on the stand-in, and 22 on real text | 12 µs to pack, not 3.5 | No |
| zstd's level 3 | 8 a row on real text, and none on the stand-in | 0.7-2.5 µs | No |
| tfs in 2 or 4 bits | 30-40, by arithmetic | See below | Not built |
| One form for a common word | 90-120, by arithmetic | See below | Not built |

With the first three, 8 million documents of the stand-in took 1,656 bytes each after their load. Under 12,000 writes and 2,600 searches a second they
took 1,864, 1,933, 1,927 and 1,916 after each two minutes, in the store's benchmark. The output of a merge that is running comes on top. The target of 1,500 is
below what a store with no garbage takes.

**A common word is still stored twice**, as a sketch and as a bitmap or blocks with tfs. A sketch has every row, so the second form could go.
Its readers combine whole bitmaps, rank a row to find its positions, and stream tfs beside rows. From a sketch each probe would wait for memory twice,
and each rank would need a count for every strip. Both executors were being rewritten at the time, and speed was the tighter of the two limits.

**Narrow tfs** need a table for the few large ones, and the rows that rank are the ones with large tfs. With exceptions rare enough to cost
searches nothing, most common words would keep 4 or 8 bits.

**The indexes of field columns stay in memory.** They are up to 25 bytes a document, and are made only for the pieces that filters use.
Stored, they would have to be whole, for every column, and the disk is nearer its limit than memory is.

**Wrong guess.** That a sketch is mostly its cells. Two thirds is the heads of some 1,800 words that have one to five postings in a strip.
