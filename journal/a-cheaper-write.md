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

The leader's table of winners has a cheaper hash. The old one was 3% of the log's profile, and the table's cache misses, which stay, were 11%.

## Not done

| Idea | Why |
| --- | --- |
| Settling a hot document's history at only one edit in eight | A prototype gained 0.4 µs of 38. It chose by the revision's low bits, which a source that numbers by time may never vary, and unsettled arrivals can make staleness coarser |
| Keys derived from ids, and ids stored once | About 57 bytes of 2,500. Searches scan the keys of whole segments, an erased row has a key and no id, and a filing may be in the dense index alone |
