# A lender that filled its disk, and a disk that hangs

Both showed in one run of faults at full size, at half of capacity.

## Lending

An emptied shard copied 18.7 GB from a peer in 142 s. The peer kept every lent file until the end, and meanwhile rewrote 130 MB/s. Its 7 GB were gone in half a minute. With two live copies and one of them full, all writers stopped for 105 s.

| Option | Verdict |
| --- | --- |
| Let go of each file once it is sent | Not enough: merges are as fast as the copy, and take unsent files too |
| Merge nothing while lending | Garbage grows by about 25 MB/s, which is all the room above the reserve |
| End the loan when the disk is short | The next lender would do the same |
| **Merge no unsent file, let go of each sent one, and send the most wasteful first** | Chosen. Merges follow the copy, in the order that they would have chosen |

A borrower takes files in their listed order, so the lender can tell what is done, and no message changed. A copy still has [one source](after-a-loss.md#an-empty-shard). It had three chunks of 2 MB in flight, and
got 80-210 MB/s. On a link that has shown 40 MB/s it now has twelve.

While one of three replicas is away, a second may now spend a quarter of its reserve before puts are refused.

## A hung disk

One shard's disk or another did 2-10 MB/s for seconds or minutes. All three of its apply threads then stood still, with no page fault, and searches waited 2 s for its seals.

We first suspected the kernel: a file's time being updated under the lock on the address space, or the last unmapping of a removed file. But each burst of applying came in a second in which one read of 4 kB ended.
Those are look-ups in the cold tombstones, whose files were dropped from the cache as they were written. A look-up holds a lock against the freeing of entries. Another index's sweep then waited for that lock, and sealing waited behind the sweep.

- The sweep now gives up after 5 ms, so a look-up that waits holds up only its own index's applying.
- Files of tombstones under 32 MiB stay cached. An old store must still read its large ones, so a hung disk stops its applying.
- Calls [leave such a replica](herds.md#what-followed) outside the budget for hedges.

This chain is inferred from the samples and the code. No stack was captured.
