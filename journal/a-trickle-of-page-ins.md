# A trickle of page-ins

## The problem

On 64 cores, each shard had 18.5 GB of files and 8.5-9.3 GB of [its own memory](large-blocks.md), on a machine of 32 GB. It took 200-1,300 major faults a second. Each began an
[epoch](damage-under-a-mapping.md), so searches verified nearly all that they read, which was 15% of their CPU. The files were just over 4/5 of the room, where restoring stopped altogether.

Files are cached in huge pages, and faults bring in small ones. So that many faults may be only one to three evictions a second.

## Which page came in?

| Option | Outcome |
| --- | --- |
| Survey the absent pages, and let each that returns explain one page-in | Not built. A page that leaves and returns between two surveys is unexplained, and puts everything in doubt. By arithmetic that happens several times a second during a merge |
| The thread that faulted verifies its notes | Not built. Until its job ends, the others must still verify all, and it may have touched a page that it did not note |
| Lock the hot windows | It needs a right that is seldom given, and adds to what can't be paged out |
| Trust windows that are still huge pages in the search's own mapping | Not built. It rests on the kernel never reading ahead in huge pages |
| **A second mapping as a witness** | Chosen |

We had [rejected the witness](larger-than-memory.md#knowing-which-page-was-read-again) for two reasons, and both fall away for whole windows. A fault maps neighbours, but never across an aligned 2 MiB.
And asking about each page is dear, but `PAGEMAP_SCAN` takes one step for a huge page, and one survey serves all the jobs of an epoch.

Only windows on which jobs have spent as much as admitting them costs are admitted. A job with a few rows in a large file, such as the token stage's, verifies them in place of surveying. The costs in those rules are estimates, and were not tuned.

## Restoring

- It takes the windows that jobs are verifying first, and then goes round.
- It drops what is left of a window and reads it as one huge page. Before, a restored window stayed in small pages until its file was merged.
- Its pace falls with the spare room, from 16 windows a round to none. Before, it was 8 or none.
- It goes on during large merges, which used to keep the threads that call it.

## Results

Two one-shard clusters ran side by side, with a million real-text documents, 1,500 writes and 400 searches a second offered. A script paged out random windows of the token files, with `process_madvise`.
The machine had five to ten times more work than cores and many searches were shed, so we give only shares. Each is of the search threads' samples in 10 s, and counts the guard, checksums and surveys.

| Windows evicted a second | Faults/s, before; after | Before, % | After, % |
| --- | --- | --- | --- |
| 0 | 0; 0 | 2.9 | 3.6 |
| 3 | 91; 40 | 11.9 | 11.4 |
| | 155; 97 | 8.5 | 10.2 |
| | 223; 268 | 22.9 | 14.9 |
| | 266; 84 | 19.2 | 14.0 |
| | 280; 190 | 23.3 | 11.5 |
| | 283; 194 | 21.4 | 5.7 |
| | 285; 215 | 21.1 | 11.4 |
| 30 | 3,930; 4,385 | 21.5, of few samples | 10.7 |

An earlier pair, while the machine itself was short of memory and half of the files were in small pages, gave 10.5 and 6.1 with no evictions. With three a second it gave 22.2 and 8.6, and 25.9 and 18.0.

**So the cost is about halved, and not gone.** In one pair, checksumming and its loop fell from 12.7% to 2.6%, and surveys took 1.5%. Most of the rest is taking and going over the notes. The witness and restoring were not timed apart,
the change for large merges came after these runs, and ten million documents were not run.

## What it costs, and what is left

- The kernel counts a window that is mapped twice as resident twice: 1 GB more in `ps`, for 1.8 GB of files.
- A window of small pages takes 512 steps to survey. Where a file has many, jobs go on verifying.
- A merge's output still pushes out the coldest pages when there is no room for both it and its inputs. Writing it past the cache was not built: searches would then fault on all of the new file, which is worse than on the coldest of the old ones.
