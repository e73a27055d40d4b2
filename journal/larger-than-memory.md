# Data larger than memory, and stray page-ins

## The problem

With files twice the size of memory, p99 was 3.7-5.4 s at 400 searches/s. The aim is 200 ms at a quarter of the in-memory rate, with
[damage](damage-under-a-mapping.md) never served. **The latency is met at about a seventh of the rate. A quarter is more than this disk can do.**

All runs are of the store's benchmark: 10 million documents of the stand-in in 17-20 GB of files, 15,000 writes/s into each index, on a virtual machine with
8 cores. Another program held all the memory but half the files' size, plus 0.6 GB for the system. Each row is one run, and the formats changed between them.

## The roofline

| Random reads of 4 KiB, one thread | Reads/s | CPU each, µs |
| --- | --- | --- |
| One fault after another | 7,000 | 75 |
| `madvise` for 128, and then the faults | 73,000 | 12 |
| 128 direct reads in one `io_submit` | 88,000 | 4 |

Eight threads got no more than 85,000 a second, at 26 µs each. What searches sweep takes all the cache that there is, so a search reads its 140 token rows from the
disk, and writes read 12,000 old texts a second. That allows about 450 searches/s, whatever the CPU. In memory the same store does 2,300.

## What each step gained

| Build | Offered | Answered/s | p99 | CPU a search, ms |
| --- | --- | --- | --- | --- |
| Before. Opening took 62 s, and one merge was still taking single faults 3 minutes later, when the run was ended | 400 | | | |
| Stored checksums of 512 bytes, merges read ahead, token rows read directly | 400 | 90 | 35 s | 24 |
| Old texts read directly, and merges kept out of the cache. The sketches had moved into the files | 400 | 150 | 24 s | 17 |
| **The most used windows locked, and "lately used" counted in bytes paged in** | 300 | 300 | **127 ms** | 6.1 |
| The same, with 10.9 GB for 20.5 | 340 | 340 | 191 ms | 6.0 |
| The same, with 10.6 GB | 450 | 420 | 3.5 s | 6.9 |
| The same, with no right to lock | 200 | 200 | 110 ms | 9.8 |

The first 25 s of the last rows are left out: a shard has to learn what to lock. It then locks about 4 GB, which is 400 bytes a document.

## Wrong guesses

- **That smaller blocks would make verifying cheap.** They do for dense rows. But a search notes all of a common word's list and all of a filter's
  column, whatever it probes: 30 MB in all. Verifying then read in what the search had never touched, which was 40% of the faults.
- **That the kernel would keep what is hot.** Its active list held 1.3 GB of a 5.6 GB cache, and an eighth of the faults were for dense rows.
- **That only searches fault.** Applying read the old text of each edited row with a fault of its own: by arithmetic, 1.5 s of waiting for each second of writes.
- **That a shard whose files fit has no page-ins.** See below.

## Knowing which page was read again

| Option | Why not |
| --- | --- |
| Blame the thread whose count moved, and let it verify its notes | It may have touched the page without noting it, as a SIMD load past a list's end does. Others would then trust that page |
| A second mapping as a witness, whose page table entries vanish at eviction | A fault maps a page's neighbours too, unverified. Asking costs as much as verifying a scattered row |
| Survey the absent pages, and let each that returns explain one page-in | It seemed sound only with care for reads in flight, and was not built |
| **Lock what is used most, so that it is never read again** | Chosen where memory is short. It needs the right to lock |

## Stray page-ins

Our virtual machines evict idle pages although gigabytes are free, and a shard took 1-10 major faults a second for ever. One build marked verified blocks only in an
epoch that had lasted, and verifying took **half of all search CPU** on 64 cores. The benchmark had not shown it, since its runs are too short for a page to fall idle.
`--strays` makes such page-ins.

| All 8 cores searching, with merges running | The guard's share of all CPU |
| --- | --- |
| Before, no strays | 3.3% |
| No strays, 4 million documents, two runs. Two thirds of it is taking notes | 3.1% |
| No strays made, 10 million, before the last change below | 10% |
| 10 strays/s, with marks for each page | 17% |
| 10 strays/s, with 10 GB locked (`3fd5964` and the commit after it) | 4.5% |

The third row verified 270 GB in 35 s, with one burst of 98 faults and a block read every few seconds. The likely cause is that the count is unknown from a block's being
read during one of our file calls until that call ends, and [keeping a removed file's pages](cost-of-a-write.md) had been put inside such a call. That was moved outside, and
a cruder count gives epochs meanwhile. **The cause is not confirmed:** at 4 million documents neither build showed it, and 10 million were not run again.

Locking was taken out again for files that fit, since it is memory that can't be paged out. Instead upkeep reads evicted pages back itself. It verifies them within
a call whose blocks are not counted, so they begin no epoch. That removes the cause only if a page comes back before a search wants it, which a test shows and no long run
has. Such pages come back small, where they may have been huge.

## Left

- Noting only what is probed would about halve the cost of a stray.
- While a file is scrubbed, which is 1% of the time, no epoch lasts, and searches verify all that they note. Scrubbing in short slices would spread that.
- Fewer token rows a search is the only way to a higher rate on such a disk: a partition scores 140, of which the gateway uses about 100.
