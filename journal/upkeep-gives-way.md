# Upkeep gives way, and other shares of a shard's cores

## Merges, training and moves

[Upkeep had three priorities](upkeep-by-backlog.md), chosen as a job began. A calm merge took a quarter of a core from queued searches, whether or not it could wait. And one that had begun in calm kept that quarter through an
overload of any length, since no thread can raise its own priority.

| Option | Verdict |
| --- | --- |
| One high priority, and upkeep sleeps while searches queue | Work that never looks up, such as sorting a column, would take three fifths of a core from searches. Not built |
| The three priorities, and calm jobs sleep too | A long job would get an eighth of a core under a lasting overload. Not built |
| **One low priority. Upkeep sleeps while searches queue, and has its share in turns, in which one search fewer runs** | Chosen. It can give a job anything from a tenth of a core to all of it, at any moment |

A turn lapses after 20 ms, so a merge that waits for the disk keeps no core idle. The share follows the backlog at the job's start and how long the job has stood, so nothing need count the backlog again.

By the rule's own tests, a merge works 72% of the time if searches queue a third of it. Under a queue that never ends it works 10% in its first second, 43% in its first minute, and half from then on.
The most that this can give searches is what merges took from them, which was 0.4-0.5 of a shard's 8 cores, and only for the seconds that a rush lasts. **That gain was not timed by itself.**

**Replicas still take a move's steps together.** A step is a commit, and a search needs its commit on whichever replica it goes to. Taking turns would hold the watermark back by a step for each replica, which is a second at ten million rows. So the trainer
spaces the steps by the same rule. It sees only its own partition's queue.

## The first codebook

Dense puts were refused while the index had half as many rows again as its codebook was good for. That lasted as long as training and moving did: 14 s in a load of 20 million on 8-core shards, and 37-46 s for equal vectors.

| Option | Verdict |
| --- | --- |
| Train faster | No bound, since fewer cores or wider vectors undo any gain |
| Lift the refusal for a moment every few seconds | A steady writer would seldom hit those moments beside a load |
| **Gateways slow dense puts to 2 MB/s a partition, and small batches go first** | Chosen. After 10 s the rate falls with the time, so 40 s add 360,000 rows of 64 dimensions |

Old and new ran side by side, once each, on four shared cores each. One writer sent 1.2 million vectors in batches of 5,000.

| The longest wait for a batch, s | Before | After |
| --- | --- | --- |
| Equal vectors | 26.7 | 0.7 |
| Blank ones | 24.6 | 0.7 |
| Random ones | 13.6 | 0.4 |

The load of 20 million on 64 cores then never stood for over 1.3 s. Those runs had a constant rate. On a shard with part of one crowded core, that rate was all that it could apply, and the trainer did not catch up in a load of 2.2 million.
So the rate now falls. That load also stood for 9.3 s once, probably at the bound on lag, which still refuses outright.

## An overload of dear searches

Parked searches share the cores, and 32 or more had to be parked before new ones waited. With searches of 60 ms on one core, all of them were half done at their deadline.

A shard can't tell that from sixteen clients that each wait for a dear answer, but by the size of the pile. So nothing changes until 32 are parked. From then on a caller has few parked, those end in order, and the wait counts their whole cost, so gateways shed.
Figures are from [the model](herds-model.patch), with three replicas, for 30 s.

| Cores, cost, offered a second | Could be answered | Answered before | After | Out of time before | After |
| --- | --- | --- | --- | --- | --- |
| 1, 60 ms, 65 | 1,500 | 828 | 1,377 | 1,096 | 0 |
| 1, 60 ms, 100 | 1,500 | 355 | 1,339 | 2,428 | 0 |
| 1, 60 ms, 300 | 1,500 | 359 | 1,173 | 2,456 | 0 |
| 8, 60 ms, 800 | 12,000 | 10,514 | 11,071 | 2,062 | 0 |
| 8, 400 ms, 120 | 1,800 | 72 | 1,623 | 3,503 | 0 |

The simulation, which runs the whole gateway, is less kind. In the first three cases it answered 1,453, 1,387 and 1,292, and 1, 123 and 139 searches failed only after a second or more. We did not trace those. They probably come
as the limit is lifted, every 12 s, to see whether the overload has passed.

Two versions failed. The first held back every key that had had as much as the dear one, and an ordinary key missed 4%. The second dropped its limit at once after 10 s, and each new pile came with a line that was too long to serve in time.

Just past capacity, with a few dear searches among many cheap ones, the dear ones still run out of time. Fewer are missed that way than if searches were shed at random.
