# The bytes of a write

**Problem.** A shard writes about seven times the bytes of its puts, 11 TB a day at 30,000 writes/s, and merging is some 40% of what a write costs it.
**This entry takes a tenth off that CPU and about 3% off the bytes. The large step, at its end, is not built.**

**Method.** The store's benchmark on a million real documents, in memory-backed files, on a busy AMD EPYC virtual machine. `--haste 10` gives it the 15,000 writes/s of a partition of ten million, with
retention and checkpoints to match. The builds ran side by side, three times, on a seed that nothing was tuned on:

    partition FOLDER --seed 7 --opinions FOLDER --documents 1000000 --haste 10 --seconds 70 --searchers 1 --rate 300

## What changed

| µs of checkpoints and merges, for a write to all three indexes | Three runs | Bytes written |
| --- | --- | --- |
| Before | 35.4, 31.4, 33.2 | As the next row, since the policy is the same |
| Versions in bit-packed columns, and token rows copied in runs | 32.7, 29.6, 29.6 | 8.7-9.0 kB |
| And a growth of 32, not 8, for a large store's token files | 31.6, 28.3, 29.4 | 3-6% fewer than before; 2-5% on the first seed |

The first two changes were not timed apart. Versions had gone through zstd in every segment, even one that lived in memory for a second. In columns they take 17.5 bytes a document in all, against 19.8.
The token index now has about 20 segments, not 12. Its stage took 86, 74 and 76 µs, against 86, 75 and 75, and whole searches were within 3%. A store that the old build wrote gives the same digests in the new one.

The roofline is one copy and one checksum of each byte, perhaps 2 µs for 8.8 kB. Over half of a token merge is the kernel taking and freeing pages, and a keyword merge is mostly its postings and sketches.

## Where the bytes go

A fluid model of the policy, for ten million documents with edits by Zipf 0.8, gives 7.4 times the puts, as measured. One is the checkpoint, and most of the rest is collecting garbage.

| Token index, in the model | Times written | Mean garbage | Files |
| --- | --- | --- | --- |
| Growth 8, limit 10% | 7.4 | 8% | 9 |
| **Growth 32** | 6.8 | 8% | 17 |
| Growth 64 | 6.7 | 8% | 19 |
| Growth 32, limit 15% | 4.8 | 13% | 22 |
| Growth 32, limit 20% | 3.8 | 17% | 24 |

A limit of 20% for token files alone would save about a seventh of all bytes written, and cost searches nothing, for 4% more disk and cache. It was left, because [the disk](stored-sketches.md) is at its limit.

## What failed

| Idea | Result |
| --- | --- |
| Choosing the file by garbage times age, as log-structured file systems do | We expected a fifth. The model gave 0-4%: hot documents die within the retention, and the rest die at much the same rate |
| Not taking in neighbours that have little garbage | From 7% worse to 5% better in the model, by index |
| Reading keys and ids once for a whole merge, not row by row | Written and taken out. Where memory is short, a pass evicts what it has left behind, and the rows would then be read back unverified |
| Counting bytes by the process's `wchar` | It gave 16 kB. Taking spare pages counts as writing too, so the benchmark now subtracts reads. The percentages in the first table are of the doubled counts |

## Not built: texts and token rows outside merges

They are 255 and 533 of a document's 1,600 bytes. Written once, they would take about 43% off the bytes written, by arithmetic.

- **Slots.** Each index has a few files of slots, one for each class of size. A segment's row has only a slot's number, length and checksum, so merges copy some 12 bytes for it. Rows of many pages take whole pages, and freed ones are punched out.
- **Reuse.** A slot is free once no row of a *saved* manifest names it, and no search or copy still has a segment that does. Holds then need nothing new, since merges keep their rows. Opening works the free slots out from the segments.
- **Crashes.** A checkpoint syncs the slots before its manifest. Overwriting a page may tear a live neighbour, so either whole pages are reused, or they are first logged.
- **Erasure** must zero the freed slots and sync them, as a step of its own.
- **Copies.** A peer gets the live slots with the segments, and the export holds them against reuse.

Two things stand in the way. The guard takes files to be unchanging, and would need checksums by row. And a short row that reuses a slot dirties a page of 4 kB for 500 bytes, which is as much as merging writes today.
So the design pays for whole opinions, whose rows fill pages, and probably not for short documents. Build it for rows of over 16 kB first.
