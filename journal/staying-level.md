# Staying level in little room

**Problem.** A shard of ten million real documents had 32 GB of memory and 24 GB of disk, and [did not last half an hour](sharing-64-cores.md#thirty-minutes-at-3500-a-second).
Its files fitted. What did not fit was two merges of over a gigabyte at once, beside the log's batches and the spare pages. And the kernel then evicted the wrong pages.

## The result

One shard beside a log node, on 8 cores and 32 GB, under 15,000 writes/s an index. Each column is one run.

| | Before, 20 minutes | `900e93df`, its first 12 minutes |
| --- | --- | --- |
| Evicted by the kernel | 67 GB | Nothing |
| Major faults | 1.5 million | 530 |
| Unused memory, GiB | 0.3-1.7 | 1.8-3.0, once level |
| Writes throttled | For up to 44 s | No |

The second stayed level for 25 minutes. **It is not all this entry's gain, and no change was timed by itself there.** The heap was 1.3 GB smaller, and the log had left a loop device that cached it twice.
The disk also had 7 GB more free, so the rules for a tight disk have run only in tests. No run has lasted hours.

## Where the bytes are

Bytes a row, with a million real documents after six minutes of writes.

| Index | In all | Of that |
| --- | --- | --- |
| Keyword | 806 | Lists, positions and sketches 427; texts 255; fields 59; keys, ids and versions 37 |
| Dense | 216 | Vectors 132; sketches 32; keys, ids and versions 41 |
| Token | 579 | Vectors 533; their bounds 8; keys, ids and versions 33 |

There are about 15% more rows than documents: some 7% that old views see, and the garbage. Replaced files were let go within a second, so they were not the cause, as we had guessed.
The easy changes of format, such as ids stored once and narrower bounds, would save under 2%. None was made.

## What the kernel evicts

It evicted 99% of the pages that it looked at, although searches were using most of them.

- **Linux ignores uses through a mapping with `MADV_RANDOM`**, which ours need so that a miss reads one page. So segments stayed on its inactive list, and the oldest went first.
  That probably explains [an earlier wrong guess](larger-than-memory.md#wrong-guesses) too.
- **The [spare pages](cost-of-a-write.md#spare-pages-in-a-hole) were on the active list**, because `sendfile` uses a huge page many times as it goes through it. So up to 4 GiB of zeros outranked the data.

| Change | What it gains |
| --- | --- |
| The log keeps only two files of each index cached | About 0.9 GB, by arithmetic |
| Segments go on the active list as they are written or opened, by reading a byte of each huge page twice | Whatever was used once goes first. `Active(file)` went from the holes' 1.5-4.8 GB to the store's 19-20 |
| Holes go on the inactive list, and shrink to the room that mapped files leave | They push nothing out |
| After a page-in, upkeep reports uses of the windows that should stay, and leaves out those that only merges read | See below |

Another program then took 7 GiB, under 300 searches/s. That left the files 1.5-2 GB over the cache in the first run. The second had 0.8 GB more cache, so it flatters the change.

| One run each | Read, MB/s | Major faults/s | Windows of 10 s that missed the p99 |
| --- | --- | --- | --- |
| Without the last change | 170 | 2,400 | 10 of 15, with up to 35% shed |
| With it | 50 | 490 | 3 of 15, with 0.9% shed in all |

## Smaller merges

The store's benchmark ran on a million real documents with `--haste 10`, in memory-backed files, on a busy machine. Each pair ran side by side, on seeds 7, 8 and 9, and the last on the first two.

| Option | Room gained at ten million | Its price | Outcome |
| --- | --- | --- | --- |
| Token files of at most 256 MiB | 1 GB or more, as their merges run beside others | 40 files, not 10-30. The token stage takes 86-88 µs, not 82-83. Merging takes 23.0-24.1 µs a write, against 22.4-24.1 | Always |
| Other files half as large | 1.1 GB | The keyword stage takes 779-783 µs, not 675-688. If that is a cost for each file, it is 5% at ten million | By degrees, as the room shrinks |
| Garbage of 5%, not 10% | 0.8 GB | 40-65% more bytes written | Only shortly before a disk would refuse puts |

Two faults of the policy showed on a tight disk. A merge's own output counted against the reserve that is kept for it, so puts could be refused in the middle of one. And the last step of merging needed a result of over half the cap,
which the free space forbade, so small files piled up.

## What failed, or was left

| Idea | Result |
| --- | --- |
| Shrinking holes when `MemFree` is low | Built and replaced. On a machine whose cache is full of stale files, there would be no spare pages at all |
| Moving every page between the lists | It takes 6 µs for a huge page, and 450-2,400 for as many small ones. Mapping a hole on tmpfs also gave it real pages. Together they made merging a third dearer. **So file systems that cache in small pages are not steered** |
| Dropping `MADV_RANDOM` | Not built. These machines would read 8 MB for each miss |
| Reporting uses by `read` | Not built. inotify reports it, so the file would seem to have been used by another program |
| Writing a merge's output past the cache, or dropping its inputs as it goes | Not built. Searches use the inputs until it ends, and the output from then on |
| Page-ins that begin no epoch | Not built. A page-in still puts every file in doubt, and only the [witnesses](a-trickle-of-page-ins.md) spare searches |
