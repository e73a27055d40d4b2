# Where the idle quarter was

## The problem

Six shards shed searches while their meters showed 70-85% of their cores in use. A run at full size, on Zen 4, recorded every machine's CPU and every queue each second.

| At 4,200 searches/s offered, of which 6% were shed | Partition 1 | Partition 0 |
| --- | --- | --- |
| Idle | 5% | 21% |
| Taken by the host | 1-11% | 0-2% |
| Applying the same keyword writes, cores | 0.38-0.42 | 0.31-0.36 |
| Mean queue, ms | 47-55 | 9-11 |

So there were three causes: slower machines in one partition, hosts' theft, and idle cores beside a queue. The samples showed the last one plainly. At one instant a partition's three queues read
4, 111 and 70 ms, or 78, 0 and 82, and a second later the other way round. Gateways also spent their whole budget of hedges, 4% of the searches, at every rate from half of capacity on.

## Gateways herded

A convoy chose its replica for the first round, and kept it for the gather some 15 ms later. With the report's own age, a choice showed in the queue about 35 ms after it was made. Meanwhile all three
gateways sent everything to the shortest queue, which thus grew by 70 ms. Each gateway counted its own unanswered calls, but those were a third of what was on the way.

The machine at hand was too busy to time anything, so the options ran in [a model](herds-model.patch): the real queue and the real shedding, two partitions of three 8-core replicas, three gateways, log-normal
costs of 4.3 ms, and a beat of applying. It gave the 4% of hedges and the swings without being fitted to them. Each row is one run of 30 s, and times are in ms.

| Option | p99 at 4,900/s | At 5,300/s | Longest less shortest queue | Hedges |
| --- | --- | --- | --- | --- |
| As it was | 147 | 197 | 47 | 4.0% |
| No hedges | 138 | 186 | 48 | |
| A convoy's gathers count from its first round on | 141 | 193 | 42 | 4.0% |
| Own calls count once for each gateway | 106 | 178 | 23 | 3.2% |
| Each round chooses afresh | 89 | 153 | 13 | 0.2% |
| Both of those | 84 | 135 | 9 | 0 |
| Both, but a round stays unless another replica is 10 ms sooner | 86 | 139 | 11 | 0 |
| **The same, and a queue counts as at most 20 ms over the shortest** | 86 | 148 | 11 | 0 |
| Own calls alone, and no reports | 82 | 133 | 8 | 0 |

With machines whose speed wanders by a tenth, 1% were missed at about 5,150/s before and 5,380 after. With eight gateways, p99 at 5,300/s went from 211 to 144. With one replica at half speed, at 4,300/s, it went from 217 to 110.

The last row is best here, but is blind to what other gateways send, and gateways are seldom equal. The limit of 20 ms is for floods: a replica's whole queue may be one key's, and another key's searches then all went to the replica
where that key's queue happened to be shortest. In the model that other key's p99 was 67-218 ms without the limit, and 43-58 with it.

[An earlier entry](idle-cores.md#rounds-and-batches) had found choosing afresh worse, in one run of 3 s spells. We can't explain that.

On 64 cores, a build with this and [upkeep that gives way](upkeep-gives-way.md) had level queues. A gather's p99 at 3,000/s fell from 196 ms to 84, and at 4,200/s it shed 0.2% where 6% had been shed. It answered 4,670/s at most, against about 4,000.
That is one run each, with cheaper writes too and less theft by hosts, so the routing's own part is known only from the model.

**We had blamed the hedges on the herds, and were partly wrong.** About 100 a second remained at every rate. Searches in a writer's own session wait for commits that no replica has yet, and the workload makes about that many such calls. They are no longer hedged, which has not been run at full size.

## What followed

- **Hedges were spent before they were needed.** A replica whose disk hung stopped sealing, and its calls then waited for their deadline. Such a call now moves outside the budget, once a peer has applied more.
- **No call is hedged for a long queue while searches are being refused.** Twenty flooding keys got 4% more answers in the simulation.
- **Even queues are shorter, so keys' shares were less even.** Of those twenty keys, one could fall to 3% of its searches and take seconds to recover: 176-280 answers each, in the model. A key that hardly waits while others do
  now regains a fifth in each wave, which gave 216-282.

## What did not help

| Option | Missed at 5,200 and 5,400/s, in the model |
| --- | --- |
| Shedding from a queue of 90 ms, as it is | 0.33%, 1.13% |
| From 70 ms | 0.42%, 1.21% |
| From 110 ms | 0.25%, 1.24% |
| From 130 ms | 0.23%, 1.51% |

## What stands in the way

**The slowest partition sets the rate.** Here that cost about a tenth, by arithmetic, and no routing can mend it, since every search needs every partition.

| Remedy | Verdict |
| --- | --- |
| The idle partition gathers first, and gives the other its floors | It saves the second 7% of its stages, for a further round. Not built |
| Trade a fast machine for a slow one | About 8% here. It copies 38 GB, needs room for two stores on each disk, and leaves both partitions a copy short for minutes, while hosts' theft changes by the minute. Not built |
| Place shards by a timed loop when a cluster is made | Shards are placed one by one as they arrive, and an idle host says little of a busy one. Not built |
