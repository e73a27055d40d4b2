# What a keyword write costs, and short lists

**Problem.** A copy spent 24-26 µs on a write of the stand-in, averaged over the three indexes, against a limit of 20 and a target of 10. The keyword
index was two thirds of that. In a shard's profile a keyword write took 54 µs: 29 to apply, 8.5 in checkpoints and 17 in merges on disk.

A step of 1,440 stand-in rows has 33 distinct words for each row, nearly all with one to three postings. Each such list went through about a dozen
loops and varints whose ends the processor guessed wrong.

## The result

Two clusters of one shard ran at once on an eight-core AMD EPYC virtual machine, with 2 million documents, 15,000 writes/s into each index, almost no searches, and
a seed that nothing was tuned on. Each figure is a run of 70 s. "Before" is `67167cc`. "After" is `d77ccb2`, which also stores sketches, counts
stems, keeps a third less garbage and gives dense rows a second cell.

| µs | Before | After |
| --- | --- | --- |
| Stand-in: a copy, for one write | 19.1, 20.1, 21.5 | 18.1, 18.6, 21.2 |
| … a keyword write | 39.9, 41.7, 42.9 | 35.4, 34.8, 40.5 |
| … the same at `d03b84d`, with 15% garbage, in runs of 50 s | 41.4, 47.7 | 30.6, 42.6 |
| Real text: a copy | 15.2, 16.1, 15.2 | 18.3, 15.6, 16.8 |
| … a keyword write | 28.5, 29.4, 28.2 | 36.3, 28.8, 29.7 |
| Searchable, p99 in ms, stand-in | 815, 279, 432 | 987, 287, 338 |

**A copy is at the limit, and the target is far off. Most of what was saved went on the new work.** **On real text a write got dearer:** stems alone take over 3 µs. The
machine was quicker than on the day of the 24-26. The first run of each pair came just after the load, and on real text its searchable p99 was over 1 s for both builds.

`cargo bench -p tidemark-keyword -- writes` shows the steps, in µs a put over three runs of both builds at once. Both store sketches.

| | Stand-in, before | After | Real text, before | After |
| --- | --- | --- | --- | --- |
| Build | 8.4-10.0 | 7.9-9.1 | 7.8-9.3 | 6.8-7.8 |
| A birth's statistics | 1.3-1.6 | 0.9-1.0 | 0.5-0.6 | 0.4 |
| A death's | 4.1-4.5 | 4.6-5.2 | 5.0-5.9 | 4.2-4.6 |
| Merge into 14,000 rows | 5.9-6.9 | 4.6-5.2 | 2.7-3.3 | 1.9-2.2 |
| Into 98,000 | 4.8-6.1 | 3.5-3.9 | 3.2-3.5 | 2.3-2.5 |
| Into 686,000 | 3.1-3.2 | 1.9-2.3 | 2.1-3.4 | **3.5-3.7** |
| Rewrite | 1.4-1.8 | 1.1-1.2 | 1.1-1.2 | 0.9-1.1 |
| Pack, at the gateway | 3.8-4.5 | **7.4-8.2** | 4.2-4.8 | 4.6-5.0 |

The stand-in's packing and deaths are dearer because its texts [do without the dictionary](stored-sketches.md). Real text's largest merge varied from 1.9 to 5.1
between runs of nearly the same code. We suspect fresh pages for its output, and did not prove it.

## What each change gained

These are from single runs and profiles, so they are rough.

| Change | Gain |
| --- | --- |
| A record of bounded size for lists of up to 16 postings, copied whole and ordered by counting | 0.5-0.9 µs a merge of small segments. None in a build, until the words' keys were gathered first: 0.7 |
| Ranking with dropped rows left in, four streams of rows at a time, and a dictionary read further ahead | 0.5-1 a merge |
| No merges in memory while nobody searches | One merge of each row, of some seven |
| A bit for each row in place of a table of new rows | The table's misses were 0.4-0.7 a large merge. It breaks even where a tenth of the runs change length |
| Unpacking just after a copy of the dictionary, so that zstd does not call `memmove` for each match | `memmove` fell from 1.8 to 0.5 µs a write of real text |
| Fields without an allocation for each value | The allocator fell from 1.0 to 0.4 |

## The roofline

A merged row is some 850 bytes to copy, check and write, which is 0.3 µs, and 70 postings to take through about ten passes at 0.5 ns, which is 0.35. We are three to six
times above that. The profile is flat: its largest lines in a keyword write of the stand-in are the kernel zeroing fresh pages (3.7 µs), unpacking texts (3.5), and the tally's
table (1.9). Halving the whole needs less work and not quicker work: rows that are merged without being interleaved, and a stored list of words for each
row, which the disk has no room for.

## What failed

| Idea | Result |
| --- | --- |
| The tally's table at most half full, so that words lie within the prefetched lines | No change. It is bound by 15 ns for each random line |
| Runs of 64 rows, with the table as the other arm of an `if` | The compiler read the table for every row. It is a cold call |
| Runs for all merges of over 130,000 rows | Worse with small inputs. Their long rows break most runs, and have most postings |
| Heads and peaks built in registers | Under a tenth of writing a sketch, which is still 0.3 µs a row of real text. Kept |

**Wrong guess.** We expected short records to halve a small merge and a build. They took off a seventh of the one and nothing of the other: the rest was cache misses, and
loads that waited for stores of another size.
