# Whole filings from disk

**Problem.** A whole opinion has about 10 kB of lists and positions, 7.5 of text and 19 of token vectors. A shard whose files are 2.5 times its memory should answer half of its rate in memory, with p99 under 200 ms.
**That is not met.**

## What was built

- **A round for token scores.** Scoring is 6 of such a search's 13 ms, and each row that is not in memory is a read of about 25 kB. So where rows average over 4 KiB, or memory is short, partitions gather without scores.
  By the depths, that makes at most 200 rows of 280 in two partitions, and of 800 in forty, or about 420 with [scouts](scouts.md). For short rows in memory [it loses](where-to-rerank.md). It was not timed.
- **Texts for snippets are read past the cache,** together, and only for the page.
- **A shard reads the limits of its own control group** and those above it. It saw only the topmost. This is tested on files alone, since no machine that we had could make a group.

## The runs

`benchmarks/little-memory.sh`: 250,000 opinions in one partition, 10 GB of files, 200 writes/s an index, and 32 query vectors. The gateway, the log and the load shared the shard's virtual machine of 8 Zen 4 cores.
Another program held all memory but 4.4 to 4.7 GB. One partition has no use for the round.

| Build | In memory, answered/s | In little memory | p99 at 100/s | Major faults | GB read | Spoilt by |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 530-560 | 220-280 | Missed | 564,000 | 96 | The other program was still filling memory |
| With the changes, and locking by section | 410-460 | 1-81 | Missed | 72,000 | 23 | The same, and the log's acknowledgements stalled for 80 s, probably with a hung disk |
| The same, on the first row's machine | 350 or more | 41-154 | Missed | 127,000 | About 50 | The host took up to 61% of the CPU. In memory, p99 was 297 ms at 100/s |

None is a fair comparison. In both that answered much, a search read about 3.3 MB. Major faults for an answer fell from about 19 to 8, which the texts or the locking may explain.

## Locking by section, which was taken out

[The patch](whole-filings-from-disk.patch) locks all lists, positions and dense rows before anything else, with up to 85% of the room, less 1 GiB. At this size that left room for 2.3 of their 2.6 GB, so it did not do what it was for.
It also took the cache from popular token rows. With two worse runs and no better one, locking goes [by use](larger-than-memory.md) again. Try it on a steady machine of 32 GB or more, where the 1 GiB matters little.

## What stands in the way

A lone partition reads all 200 token rows itself. At half of 550 searches a second that is 900 MB/s, and these disks gave 740 at best. Among 40 partitions a shard reads five rows a search, so that is the case to time next.
The benchmark has no way yet to make one real shard act as one of many.
