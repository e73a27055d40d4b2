# Old disks without a witness can't be noticed

## The problem

Most voters return with old disks, and no shard or running gateway saw what they lost. The lost writes and seals are then gone without a word.
[The bug's entry](bugs/old-disks-of-most-voters.md) has all that was built to narrow this. This entry shows why the rest is a limit and not a bug.

## The proof

Take two histories that are the same up to a moment T.

| | History 1 | History 2 |
| --- | --- | --- |
| At T | Every node loses power | The disks of a majority of the voters are copied, and every other node loses power |
| Then | Nothing happens | That majority acknowledges a seal. Its gateway dies, the voters lose power, and the copies are put back |
| At T + 1 minute | All nodes start | All nodes start |

At the start, every disk has the same bytes in both histories, no process remembers anything, and the clocks agree. A client with no session now searches for the filing.
The nodes' steps depend only on those inputs, so they do the same in both.

In history 1 they must answer, and show the filing, because a cluster resumes by itself after a power cut. So they show it in history 2 as well, where it was sealed.

## What would break the tie

Each of these adds an input that differs between the histories, or gives up resuming.

| Option | Why it was not taken |
| --- | --- |
| Stay closed after every power cut until an admin opens | The admin is then the witness, and every outage lasts until one is awake |
| Acknowledge only once a shard has saved the write too | Seals would fail while shards are down, and the same proof holds once that shard's disk is old too |
| A counter in hardware, or a service outside the cluster | Neither can be assumed. A virtual machine's counter is restored with its snapshot |
| Believe a client's session | The session is refused, so that client is told. It can't close the cluster, since anyone with a key could make one up |

`old_disks_that_no_node_contradicts_resume_as_after_a_power_cut` runs history 2, and [the promises](../docs/promises.md#beyond-those-limits) state the limit.
