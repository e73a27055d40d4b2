# Five faults of the log nodes

Tests on real machines found five faults that 13,000 seeds had not, because no seed had their kind.

## `ready` without the batches

A node whose first map had it as down was given no batch to keep, found none missing, and set a flag that was never cleared.

| Option | Verdict |
| --- | --- |
| Only take oneself to be up | Mends the reported case. But "the newest record" could still come from the node's own old disk, and a node that had been cut off stayed ready |
| Not ready while any batch is missing | Would flicker whenever a gateway skips a slow third copy |
| Hold everything up to a barrier at most 10 s old | Chosen. One rule covers new and old disks, cuts and stand-ins, for one barrier a second from each log node |

The first test for it passed on the faulty code: with small batches the fetch ended before the voter had rejoined. It needed
40 MB and slow disks at the *sources*. Then it failed on the mended code too, for another reason: the map's own group was too slow to
record that the node had been down. So the status asks each log node itself.

## A cloned voter

| Option | Verdict |
| --- | --- |
| An id on the disk | The clone has the same one |
| A node calls its own address | Kept for a sole voter and for spares. Not enough: a cloned machine may resolve the name to itself, and some networks forbid the call |
| The receiver calls back | Refuses the usual clone. But if the address moves, or leads to both machines, each can find a majority |
| Calling back, with ranked claims that every message spreads | Chosen. The earlier process is shut out by the quorum that admits the later, which makes it a restart from an old disk |

With five voters, closing the last gap would mean taking back an acknowledgement that openraft has already counted. That was not done.

## A leader that can send but not receive

Its heartbeats are answered, so Raft is content. The voters already called each other four times a second for their clocks. A leader that no
majority has called hands over, which needs only its outgoing calls.

## A leader that only the gateways cannot reach

Its peers hear it and call it, so it kept its place while every write failed.

| Option | Verdict |
| --- | --- |
| A follower passes calls on to the leader | Also helps one cut gateway among several. But each kind of call needs it, the map's too, and clients already leave a gateway that fails |
| Hand over when barriers stop arriving | Misses a cut that drops only the answers |
| Gateways report which voters answer their barriers | A barrier stops at the first majority. The leader, being busiest, would often go unheard, and so would the next |
| Gateways hail every voter, and say if the last hail was answered | Chosen. Six small calls a second from each gateway |

A leader stays if any gateway reaches it, or if none reaches any voter, so gateways that see different halves cause no back and forth.

## Batches that were never synced

A second sync is not enough: after a failed one, Linux marks the pages clean and goes on serving them. Reading every file past the cache would
make each restart read the whole backlog from the device. Cutting off a failed write before making the next file leaves only the newest in doubt.

## Another program fills the disk

Leaving space free reserves nothing. Freeing a whole reserve file at the first error would hand it to a program that is still writing, so the
file shrinks a block at a time. On real 64 MiB file systems, refilled every 10 ms for 22 s, 2dc3b9e acknowledged no delete for 22 s. With the
reserve, all 1,032 deletes of the run were acknowledged, and each node used 184 KiB of its 8 MiB.

### Searches with a session while disks fill

An earlier run had 27.7 s of 503s for such searches, and its cause was not known. Four runs of 2dc3b9e on small real file systems filled the
log nodes' disks, the shards', both, or one that all shared. One run had 20 s of them: "commit 509 has not been reached; the node is at 507".
The shards were behind the session on an overloaded machine. The errors began a second before the disks were filled, ended
while they were still full, and came back once there was room. The same run again had none. In the simulation, with every disk full and then the log standing still, all such searches are answered.

2dc3b9e was then simulated under a stream of puts, with no room for 28 s:

| Disks without room | Puts | Searches with a session |
| --- | --- | --- |
| The log nodes', the shards' or both | 12 or 300 kB each | None failed, in 12 runs |
| The shards', which reported it | 2 MB each, refused from then on | None failed |
| The shards', which did not report it | 2 MB each, accepted until the lag bound | All failed from 10 s in until there was room. None failed without a session |

The last has the flag's marks: one unbroken run, and only with a session. A shard stops applying once it holds 192 MiB that it could not save, so that a
disk shows as lag and not as memory, and a session then names a commit that it lacks. It takes that much acknowledged data after the last checkpoint: a
backlog when the disks fill, or a disk that is slow or fails writes without looking full. So both ways that were found are shards behind the session, for which a refusal is
right. The earlier run's logs are gone, so which of them it met is not known.

## Does the simulation find them?

Seeds 0 to 199, before and after taking the fixes out. With them in, none failed, and 44,233 batches were sought on nodes that had become ready.

| Fix taken out | Seeds with that fault | Seeds that failed |
| --- | --- | --- |
| Handing over when not called | 25, of which 10 had it alone | 10: an index stood still |
| The reserve | 30, of which 4 had it alone | 4: the same |
| Claims, and the barrier's hashes | 32 | 6: a shard never became ready again |
| Readiness, put back as it was in 2dc3b9e | 25 | 5: a node was ready without a batch |

The first three were taken out in one sweep, and told apart by the failure and the seed's faults. Taking out only "a node takes itself to be up", with
the barrier left in, failed no seed. Unsynced batches have a test of their own, which fails a write at each step.
