# A smaller heap

## The problem

A shard with ten million real-text documents held 730-820 bytes a document that can't be paged out, and [paged](sharing-64-cores.md#thirty-minutes-at-3500-a-second) on a machine of 32 GB.
The aim was 450, with no search dearer. **It was missed:** a shard now has about 600. But it took 1.1 GB more than it showed, and that is gone too.

These are shards of ten million documents on machines of their own, under 15,000 writes/s an index. Each row is one run. *Taken* is the kernel's `Inactive(anon)`.

| Build | When | Resident, GB | Taken | In huge pages |
| --- | --- | --- | --- | --- |
| 5a15351e | 20 minutes after a load | 7.3 | 8.4 | 60% |
| With slabs, packed records and less for each thread | 12 minutes after a load, on two shards | 6.3; 6.9 | 6.8; 7.5 | 75-80% |
| And with no splitting of huge pages | 4 minutes after a restart, which is kinder | 5.95 | 5.95 | 98% |

## Method

Two replicas of 2.5 million real-text documents ran side by side on eight cores each, under 10,000 writes/s an index and 400 searches/s, after a restart. The machine, an AMD Zen 5, was busy.
One replica also has the trainer, which takes up to 120 MB. A sampler in the allocator noted the callers of every block of 128 KiB or more, and of a share of the smaller ones.

| 5a15351e, megabytes | |
| --- | --- |
| The table of cells: sorted entries 465, retired 94, tails 17, feed 45 | 621 |
| Cards 176, the document table 176, its key map 35 | 387 |
| Histories of documents that were edited in the last minute. They follow the rate of writes | 205 |
| Rows' lives 116, and locators 52 | 168 |
| Dense sketches 106, and scales 13 | 119 |
| Copies of fields, and rows kept for filters | 84 |
| Links, word counts, merges and the rest | 277 |
| **Allocated** | **1,861** |
| **Resident** | **2,567** |

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Cells lie in [slabs](../crates/index/vector/src/dense/table/pool.rs) of their own | Mimalloc's pages for them took about 670 MB for 560. That should be far more at ten million, where a cell is over 80 KiB and was rounded up to 64 KiB |
| [Records](../crates/index/vector/src/dense/table/records.rs) take the bytes that a cell's numbers need | 30 bytes a document, by arithmetic: an entry has 74, not 90. After a week's commits it has 77 |
| The feed keeps earlier tags only for documents that were just retagged | 10 bytes a document, by arithmetic |
| Those three together | 2,303 MB resident with the trainer, beside 2,439 without |
| Blocks of 10-80 KiB come in three sizes, not twelve | Their pages took 169 MB, against 250 in an earlier run, with 45 threads |
| No part of a huge page is given back | 2,336 MB taken with the trainer, beside 2,470 without. Applying took 4-8% less CPU. This was one run with purging turned off |

The manual's sizes of the table at 384 and 1,024 dimensions are the earlier ones less those 40 bytes, and were not measured again.

All together, in three runs of four minutes. Each figure is the mean of ten moments, and \* marks the trainer. The machine's load passed 500 in the last two, so both replicas fell behind.

| | 5a15351e | 4479f6a2 |
| --- | --- | --- |
| Resident, MB | 2,458; 3,086\*; 2,740 | 2,276\*; 2,663; 2,492\* |
| Taken, MB | 2,863; 3,656\*; 3,260 | 2,276\*; 2,667; 2,493\* |
| In huge pages | 52%; 47%; 49% | 97%; 92%; 97% |
| The dense stage's CPU over the keyword stage's | 0.82; 0.81; 0.86 | 0.78; 0.76; 0.74 |
| Applying, CPU seconds | 105; 106; 96 | 98; 100; 91 |
| Merging, CPU seconds | 57; 55; 51 | 73; 69; 61 |

The replicas got unequal shares of the searches, so only the stages' ratio can be compared. It makes the dense stage 6-14% cheaper, if the keyword stage gained nothing.
Old and new gave the same hits and scores for 800 dense searches, three quarters of them filtered.

**Merging was a fifth to a quarter dearer in all three**, and we did not trace that. The newer build also has 5b51d21a, which sizes merges by the room that a store has. In the two runs without it, merging cost the same, and then 6% less.

## Memory that no figure of the process shows

When part of a huge page is given back, the kernel unmaps that part but keeps all 2 MiB until memory runs out. If the part is used again, it gets new small pages. So giving memory back made a shard larger, and `RssAnon` hid that.
For one process, `/proc/PID/pagemap` and `/proc/kpageflags` show it: count 2 MiB for every huge page of which any part is mapped.
The comparisons of purging in [large-blocks.md](large-blocks.md) and [memory.md](memory.md) went by `RssAnon`, and so flatter small pieces.

Mimalloc gives back parts in two places. A purge that finds some of a huge page in use frees the rest slice by slice. And a block over 80 KiB that shrinks, as in `into_boxed_slice`, has its end freed at once.
**We saw only the first**, and stopping it left 69% in huge pages. The allocator's `reset_calls` named the second, which a negative purge delay had turned off unnoticed.

| Option | Verdict |
| --- | --- |
| Purging in pieces of 64 KiB | No less was resident: 2,457 MB beside 2,428. Machines of up to four cores still do it, and were not measured again |
| Never purging | The gigabytes that a long hold or a rush leaves would stay until a restart |
| Purging every ten minutes | Each time would split the busiest pages again. Not built |
| **Purging once 512 MiB more is free than in use, and copying a block to shrink it** | Chosen. A shard under a steady load never purges |
| Not reclaiming pages on a free, and keeping no full ones | 40 MB less in small blocks' pages, and 2-3% more CPU for applying, in one run. Left off |

## A rush for long pages

200 searches for pages of 8 MB gave a shard on 32 cores a peak of 400-830 MB. We had blamed the pages, but a gateway fetches only ten at once, a megabyte at a time.
The peak was the number of search threads times 7 MB. Each had a page of 512 KiB for each of twelve sizes of block. With huge pages off, 64 threads added 150 MB, against 450.

There are now three such sizes, and a thread that goes to sleep beside 32 others first gives its pages up. So at most 32 threads and two for each core hold any, at about 4 MB each. The others, of which 256 may be parked, hold their work and their searches' spare buffers.

| A debug shard that is stopped for 22 ms in every 26 | Peak, MB | Search threads |
| --- | --- | --- |
| Before | 626; 620; 500 | 68; 64; 47 |
| After | 358; 443; 412 | 64; 64; 69 |

We could not make a rush start over 84 threads, so the bound for 200, about 600 MB, is arithmetic.

## What is left

| Part | Bytes a document at ten million | Why it stays |
| --- | --- | --- |
| The table's second sorted copy | 48 | Filters on its field would read scattered entries |
| Dense sketches, copied from the files | 43 | The feed and merges would keep the same bytes in the page cache |
| Histories of edited documents, with their pages' slack | About 50 | Each version of a much-edited document has its own list of arrivals. They could share one |
| Spikes of 0.4-0.9 GB for 20 s, which we take to be merges | Up to 90 | A merge unpacks its inputs' versions, at 64 bytes a row, and then opens its output beside them |
