# Where a shard's memory goes, and large blocks

## The problem

With ten million real-text documents, a shard held 859 bytes a document that can't be paged out. 0.2.0 held 430. On a machine of 32 GB that [pushed its files out](a-trickle-of-page-ins.md).
The aim was 450. **It was missed:** what is allocated is about 590 by itself.

## The account

One shard of three million real-text documents, just after its load, by mimalloc's own profiler. This is the mean of ten moments.

    cargo build --profile fast -p tidemark --features mimalloc/profile
    MIMALLOC_PROFILE=shard.heap MIMALLOC_PROFILE_TIME_INTERVAL=10 tidemark node --role shard …

| Bytes a document | |
| --- | --- |
| The table of cells: its entries 175, and its feed 18 | 193 |
| The document table: entries 64, key map 13, and what spills 8 | 85 |
| Cards | 64 |
| Rows' lives 42, and locators 18 | 60 |
| Dense sketches, copied out of the files, 45, and small sections 5 | 50 |
| Copies of fields, and the rows and directories kept for filters | 41 |
| The trainer's lists, which are 110 MB at any size, on one shard | 37 |
| Links 9, and word counts 9 | 18 |
| Merges, searches and the rest | 41 |
| **Allocated** | **589** |
| **Resident**, with 80-125 threads | **950-1,110** |

Our first reading gave 370, and blamed the allocator for two thirds. The profile lists samples, and a block under 512 KiB must be scaled up by its chance of being one. The profiler no longer sees blocks of 2 MiB or more.

At 1.2 million documents, the table of cells took 340 bytes a document with its tails, since each cell has a fixed part. When 70 more search threads started, the shard grew by 600 MB, and did not shrink when they ended.

## The allocator

Mimalloc gives back a huge page only once all 32 of its slices have been used and freed, so one that was partly used stays. If some of the slices are in use again by then, it gives back the others one by one.
So the default both keeps free memory and splits huge pages: under half of a running shard's memory was in them.

Three replicas of 1.2 million documents ran side by side under the same writes, on an overloaded machine. Each figure is megabytes at the end of a run, with the share in huge pages. The trainer's shard is marked \*, where we looked.

| Option | After a load | After another | After a restart | After another |
| --- | --- | --- | --- | --- |
| Before | 2,079 (42%) | 2,020\* (49%) | 1,694\* (61%) | 1,672 (58%) |
| Purging after 0.4 s, not 4 | 1,847 (47%) | | | |
| Purging in pieces of 64 KiB | 1,316 (28%); 1,600-1,840 under searches | | | |
| **A mapping for each block of 2 MiB or more** | | **1,767 (55%)** | **1,491 (64%)** | |
| The same, with pieces of 64 KiB | | 1,551 (27%) | | |
| The same, with no purging | | | 1,716 (97%) | 1,558 (97%) |

Mappings saved 12%, of which the trainer may explain up to half, and lost no huge pages. Applying and checkpoints took about the same CPU. Searches were shared too unevenly to compare their cost.
A larger shard has more of its memory in large blocks, so it should gain more. That was not run.

Small pieces save more, but leave the table of cells in small pages, so they stay for machines of up to four cores. Without purging (`MIMALLOC_PURGE_DELAY=-1`) nearly all is in huge pages, but one burst of search threads is paid for until a restart.

## What would reach 450

- A smaller table of cells. It holds each entry in three orders.
- Reading sketches in place where the table serves most searches: 45 bytes. The searches that read segments would get dearer.
- Fewer threads for parked searches, at about 8 MB each.

[a-smaller-heap.md](a-smaller-heap.md) has what came of these, and why the resident sizes above understate what purging costs.
