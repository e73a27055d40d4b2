# Erasing on a disk that can't hold a file twice

## The problem

Sealed content leaves a file only when the file is rewritten. A disk that was [already too full](bugs/files-too-large-for-their-disk.md) built the new file in memory and then swapped it for the
old one. A power cut between the removal and the write damages the store, so that was allowed only with two other ready replicas, and for a file of at most half of the available memory.
Otherwise the sealed content stayed until an operator made room. `two_replicas_that_are_already_too_full_are_erased` showed it.

## Options

Only the last was built. The others were judged from the formats, so they have no measurements.

| Option | Verdict |
| --- | --- |
| Swap from memory with one other replica | A power cut and one lost disk would lose the partition |
| Free the old file piece by piece as the new one grows | After a crash, half of each is left. A merge can't resume from that: dropping a row renumbers all later ones, so each new posting list depends on the whole old list and on the catalog |
| Overwrite the sealed bytes under an intent record | Works for vectors, whose rows lie apart. A text is also in the dictionary, the postings and the positions, which are packed together with other rows'. Each format would need its own editor, and a new one at each change |
| Save a delta from the old file to the new, and apply it in place | Small for vectors. For keywords it is about as large as the postings, because of the renumbering |
| Drop the postings, and rebuild them from the texts | Frees the room, but the store is unusable for as long as indexing takes, and stuck if the result is larger |
| Park the new file on the other replica | That one disk would then have the only two copies of the file's rows |
| **Park it on a log node** | Chosen. It knows nothing of formats, and every cluster has log nodes |

## Decisions within it

- **Later erasures.** A shard may die with its file parked, and a later seal may cover a row in it. The host can't drop a needed copy, and can't rewrite it. So the file is encrypted, and only the
  shard's disk has the key. That disk is `away` and named, as the promise already says.
- **Memory.** A merge writes without pausing, and the simulation runs it inline, so it can't wait for the network. The shard runs it once for each part instead, and keeps only that part. Reading the
  file back against its own CRC-32 proves that the runs agreed.
- **Who removes it.** If the shard did, a crash would leave it for ever. If the host asked only that shard, another disk at its address could give up the last copy. So the host counts whole replicas.
- **A lone replica.** With several voters, losing a log node's disk was harmless before, so it has to stay so. A lone replica therefore parks on two.

## On real processes

Each shard had a tmpfs with a third of its largest file free, and files of up to 26 MB. With one and two replicas, the shard or all the nodes were killed while the file was sent, once the note was saved, and while the file came back.
Each erasure finished with no trace and no parked file left, and the sampled rows were the same. Two cases failed, both with a lone replica that was down in the swap:

- **All the log nodes moved to new addresses.** The shard waited for the old ones. It now asks every log node.
- **Each host lost its disk in turn,** and was `ready` again before the next. Nothing copied a parked file again, so the partition was lost. Now, while its shard is away, every log node with room
  copies it from another. At first an emptied node did not wait for that copy before it was `ready`, and over thin links an operator could wipe the last one. Now neither the last host nor a new node is `ready` until a second disk has the file.

That wait had no end if the last copy had a bad sector, as the simulation later showed. A host now leaves a file off its list from a failed read until that read succeeds, which it tries every 2 s.
Removing the file was rejected, since the disk may recover.

## Cost

Nothing, unless a disk is too full. Then the file crosses the network three times, and the replica is closed while it comes back.

## The limit

Some room is necessary. Take the only copy of a partition, where no disk has a free block or one that can be recomputed, and every block has live rows' bytes. Erasing must overwrite or free some first block, and
nothing durable can have been added before that. Compare two histories that differ only in the live rows of that block, and cut the power while it is torn or gone. The disks are then equal, and a
read of those rows needs two different answers. So every design either risks confirmed rows there, or waits.

That proves that some room is needed, and not that a whole file's is. Tidemark needs room for the new file on the shard or on one log node, where a quarter of the disk, or 1 GiB if that is less, stays free. A file is at most 3 GiB.
A cluster whose nodes all share one full disk gains nothing from parking. Editors for each format could get by with a few blocks there, and were not built.
