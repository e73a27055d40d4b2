# Damage under a mapping

## The problem

Segments were checked when they were opened, and then mapped. A page that the kernel evicted and read again was never
checked, so a bad sector or a stray write was served until the scrub came round: minutes, for 10 GB. A codebook move,
a backup or the word counts could copy the damage for good.

## The options

Only the last was built. The others fell to an argument, not to a measurement.

| Option | Why not |
| --- | --- |
| Checksum everything that a search reads | An accident, below, showed that it costs 18% of the search threads' time or more |
| Copy the files into the heap, or lock them in memory | Data larger than memory would be unusable |
| Do our own paging with `userfaultfd`, or with `mprotect` and a signal handler | Containers often forbid the first. The second needs a mapping for each piece, and 65,000 pieces are too coarse for rows of 500 bytes |
| Find the new pages with `mincore` | A page that is evicted and read again between two looks seems unchanged, and under pressure that is usual |
| fs-verity, or a file system with checksums | Not a default |
| **Note what a job reads, and verify it only if the memory may have changed** | |

A file's memory can change only through a read of the disk or a write to the file. `getrusage` counts our own reads, and
inotify reports anyone else who opens the file. Another program's *read* matters too: it brings in a page that we then
map with no fault that is counted. Major faults alone are too late, as one is counted only when its thread runs again.

[larger-than-memory.md](larger-than-memory.md) has what came later: stored checksums of 512 bytes, and locked windows.

The checksums were the running CRC of the file at each 4 KiB. They fall out of the pass that checks the whole, so
the format did not change. With their epochs they take 3 bytes of memory for each KiB.

Verifying comes after use, because a kernel has no way to give up in the middle of a read. The price is that nonsense can
fail a bounds check first, which stops the process; its restart finds the damage. Writes by another program are looked into
before a job starts, so the likeliest damage is refused cleanly.

## What it costs

One partition of 2.5 million documents, in memory, under writes, on a busy machine. Three alternating runs of 20 s, against a build
that notes nothing:

| Mean CPU, µs | Without | With |
| --- | --- | --- |
| A plain search on the store | 464, 405, 430 | 458, 453, 439 |
| A filtered one | 1,023, 849, 908 | 975, 970, 939 |

The medians differ by 5% and 7%, which is within the spread. In a profile the checks and their system calls are 2% of the samples.

## A wrong guess

We expected no block reads while the data is in memory. On a cluster with 20 million documents, the checks took 11% of a
shard's CPU, with no major fault at all. ext4 reads a bitmap every few seconds as files are written and removed, and each began
an epoch. Blocks that are read during our own file calls are now left out of the count.

## How we know that it works

A test damages every page of every segment in turn, with no sign but a page-in, and makes nine kinds of request. Each must be
refused or answer as before. Another does the same under a codebook move and compares the files that are saved. Both fail when
noting is turned off. They see a forgotten note only if no other read of the same request covers that page.

## Data twice the size of memory

The aim was a p99 under 200 ms at a quarter of the in-memory rate. **It was missed.** The store's benchmark had 10 million documents in
16 GB of files, under 15,000 writes/s into each index, on a virtual machine with 8 cores. Other programs held all but 9 GB of its memory, and the
store's own 4 GB left about 4.5 GB to cache files. There was one run of each kind.

| | Searches/s | p99, ms | CPU a search, ms | Of that: token; fetch |
| --- | --- | --- | --- | --- |
| In memory, 8 threads | 1,600 | 20 | 2.0 | 0.15; 0.08 |
| 9 GB | 400 offered | 3,700 | 14.8 | 2.7; 2.8 |
| 9 GB, with no read-ahead of pages just used | 400 offered | 5,400 | 14.5 | 2.9; 3.2 |

The cores were full, so the latency is a queue. The last run had 5% more data. By the CPU that was left, about 250 searches/s would fit; that was not run.

We had guessed that the guard was the cost, and planned to store block checksums. It is 19% of the CPU. Most of the rest is the kernel
reading pages in, at about 25 µs each on this machine: the token stage reads scattered rows that are seldom cached.
Asking for pages that were already there looked like a quarter of the profile, but leaving those calls out gained only in the
dense stage (4.7 ms to 3.6) and in applying its writes (10 µs to 7.8).

**Stored checksums would not make a page-in cheaper.** The checksums are already in memory. What is missing is the knowledge of *which*
page was read again, and every way to get it failed an argument:

| Option | Why not |
| --- | --- |
| `mincore` before each read | It costs more than verifying the page |
| Only a thread that faulted verifies, and then excuses its faults | A kernel that touches a page without using it would bring it in unverified, for others to trust. And in a small memory every search faults |
| Epochs for each file | The kernel counts page-ins for each thread and process, not for each file |
| No system calls | `getrusage` has no form that runs in user space. It is 0.7% of a busy shard's CPU, and going over the notes is 2.4% |

Fewer page-ins would help: smaller token rows, or a hit's text and fields on one page.
