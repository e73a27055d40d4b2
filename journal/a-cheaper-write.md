# A cheaper write

**Problem.** A write cost each copy 33 µs, the gateway 16 and the log nodes 13. At 45,000 ops/s that is a fifth of a shard's cores. The aim was three quarters of that.
The largest parts of a copy were merges, and splitting each text twice: when its row is born, and when it dies.

**Method.** Thread CPU time on a 32-core Zen 5 that other work kept at a load of 70 to 400, with the old and new programs side by side. Compare only neighbouring figures.

## Word codes

[Shipping words](shipping-words.md) beside the text had lost, as it made a put 2.7 times as large. Codes take the place of the text, and are smaller than its zstd frame.

| `cargo bench -p tidemark-keyword -- writes`, real text, µs a put | Frames | Codes |
| --- | --- | --- |
| A put's bytes | 309 | 257 |
| Building | 13.6 | 5.7 |
| Statistics of a birth | 0.6 | 2.2 |
| Of a death | 10.9 | 2.2 |
| **A copy, without merges** | **26.0** | **10.9** |

That is one run. The last row includes 0.9 for the table of counts.

| Decision | Chosen | Not chosen |
| --- | --- | --- |
| What a code means | A spelling. Its word is its letters and digits in lower case, and the gateway uses a code only if the splitter agrees | A book of words by today's rules would need a new book for each change to them |
| New rules | The text names its rules. Under others it is unpacked and split, as a frame is | Coding again in the migration would shrink old files by 50 bytes a document. It was left, so old rows keep their frames until they are put again |
| Where counts are kept | The one table by word, fed from an array by code for each commit | A second table by code. Texts in frames would have had to look up every word in the book |
| Births | From the codes. If over an eighth of a segment's words are in frames, from its postings | Both in one segment would walk all the postings for a single foreign text |

The first coder looked each word up as it was read. Three fifths of its loop waited for the book's 640 kB. It now asks for 32 words at a time, which took a put from 15.7 to 14.2 µs.

### Other texts

Both forms took turns in one program, a megabyte at a time. Encoding includes the trial split, and "a copy" is building, a birth and a death. The book came from other opinions than the first row's.

| µs a text, frames and then codes | Bytes | Coded | Packed bytes | Encoding | A copy | Unpacking |
| --- | --- | --- | --- | --- | --- | --- |
| The workload's windows | 563 | 99% | 252, 202 | 11.5, 11.8 | 24.0, 8.5 | 1.2, 2.0 |
| Supreme Court opinions | 12,850 | 100% | 5,129, 4,264 | 180, 248 | 383, 132 | 19, 36 |
| First Circuit opinions from PDF files | 21,072 | 0% | The same | 640, 782 | 1,360, 1,376 | The same |
| SciFact's abstracts | 1,402 | 22% | 631, 633 | 19.5, 27.8 | 41.0, 39.2 | 2.6, 3.1 |
| The stand-in | 606 | 0% | The same | 8.4, 10.2 | 16.3, 16.1 | The same |
| Programs' messages in German | 611 | 0% | The same | 16.4, 19.5 | 35.7, 36.5 | The same |
| In Russian | 1,010 | 0% | The same | 64, 69 | 135, 135 | The same |

A text that gets no codes pays for the attempt: 8-43% more at the gateway, which is 2-6% of these steps with three copies, and up to 11% with one. Merges and the log are not counted here, and don't change.
**Unpacking codes is slower than zstd,** by 0.8 µs for a short hit. A snippet then splits that text, which takes several times as long. Snippets could read the codes, and don't yet.

A coded row's 8.5 µs are still several times the roofline, which is about 1.5 for a hundred words. Most of it is inverting and writing the postings.

## Six bits

`--token-bits 6` takes 28 bytes for a vector of 32 dimensions, not 36. With the default model, on the starts of 60 opinions, 99.0% of the top ten were kept and the worst error was 0.003; four bits gave 96.2% and 0.010.
It is not the default. A stored vector is about 0.03 from its original, so a query that lies along that difference breaks the promised 0.02, which eight bits keep for any vectors. Its token stage was not timed.

## Merges

The store's benchmark, with 800,000 real documents and the writes of eight times as many, for 70 s, once. Each index has its own meter, so the changes are told apart.

| µs for a write to all three indexes | Before | After | Change |
| --- | --- | --- | --- |
| Applying keyword writes, with counts of stems | 45.0 | 29.6 | Word codes |
| Keyword checkpoints and merges | 37.5 | 35.2 | Word codes |
| Token merges | 6.9 | 4.6 | 20% garbage, for up to 70 bytes a document |
| Dense merges | 20.5 | 12.8 | 20% garbage and later merges. **Not kept** |
| All the rest | 28.5 | 28.4 | |

Dense files were expected to be free to grow, since searches read the table of cells. But the dense stage took 10% longer with 13 files than with 8, and 12-16% with a filter, while the keyword stage
moved by 4%. At 2,000 searches a second that costs more than the merges save. The later merges are [a patch](lazier-dense-merges.patch). A quiet machine might show otherwise.

Token files keep their extra garbage only while a quarter of the store is spare, on the disk and in the cache. So it never causes paging or refusals.

## The log

Every batch with a watermark has a `land_within`, and so went to the log alone: seven calls and three syncs each. Such batches are now joined, if each has commits to spare for all of a submission's 10 s.
A joined submission lands whole, so each watermark still lands with its own ops.

Eight writers send a batch every 12 ms, so the usual pace of 10 ms would join few. A prototype at 40 ms took a third off the log's CPU, and took the p99 of acknowledgements from 55 to 100 ms.
The pace is 25 ms, and only while an earlier submission is unanswered. By arithmetic that saves five sixths as many submissions, for half the added wait.
**This was not measured.** In three pairs of small clusters, both programs lagged by seconds for want of CPU, which itself joins batches.

The leader's table of winners has a cheaper hash. The old one was 3% of the log's profile, and the table's cache misses, which stay, were 11%.

## Not done

| Idea | Why |
| --- | --- |
| Settling a hot document's history at only one edit in eight | A prototype gained 0.4 µs of 38. It chose by the revision's low bits, which a source that numbers by time may never vary, and unsettled arrivals can make staleness coarser |
| Keys derived from ids, and ids stored once | About 57 bytes of 2,500. Searches scan the keys of whole segments, an erased row has a key and no id, and a filing may be in the dense index alone |
