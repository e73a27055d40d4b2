# Losing one zone lost acknowledged puts

**Found by** a test on real processes, with five voters in three zones 30 to 80 ms apart, and 1% of packets lost between them.

**How it showed.** The writers' zone was destroyed. In two runs, 3,000 of 8,100 and 4,200 of 7,600 acknowledged puts could not be read, and the index took no more puts.

**Cause.** A batch was ordered once any two log nodes had synced it. When the distant nodes were slow, the gateway asked its neighbour, and the small order crossed the link long before the batch.
Reading the other paths showed the same blindness three more times.

| Path | It counted | It now also needs |
| --- | --- | --- |
| Storing a batch | Two synced copies | Two zones. A slow copy is hedged only in zones that have none yet |
| Repair | Three holders that are up | A fourth in another zone, if those three share one |
| Trimming the log | Two replicas' checkpoints | Two zones. The archive relies on the same two |
| Releasing a drained or surplus replica | Two settled replicas | Two zones, if the ready replicas are in two |

**When two zones are needed.**

| Rule | Why it was or was not taken |
| --- | --- |
| Whenever the cluster has two zones | With voters in a, a and b, the loss of one node would stop all puts |
| Whenever two zones are up | A zone that is about to be cut off for good looks down first, so the rule would lapse just when it matters |
| **When the voters are in three zones, and none has most of them** | A commit then needs two zones anyway, so this stops no write that could have been saved, short of full disks |

Trimming has a second question, since a partition may be left in one zone by its repairs. If it had two zones and one is dead, it trims on the other alone, or the log would fill.
If it had three, one lost zone leaves two, so it waits.

That rule first counted dead addresses for a day, even after others had replaced them. A partition whose two replicas had both moved to the third zone thus seemed to be in three, and neither
the log nor an erasure went on. It now waits only while it lacks replicas. By then the status names its shortfall, so promise 11 does not rest on the wait.
Letting each newcomer cancel one dead zone was rejected: with three replicas, the first spare would have ended the wait.

**Cost.** A put waits for the quickest distant copy. Over lossy links that is what a cluster with one log node in each zone always paid.

**Test.** `zones.rs` in the simulation, and the mishap that destroys a zone under load, which passed its first 60 seeds.
