# Upkeep outranks searches by its backlog

**Problem.** In ten minutes at three times capacity, merges ran for a fifth of their runnable time, and keyword files rose from 12 to 20.
[After a bulk load](fresh-load.md), dear searches starved the training that would have made them cheap. In the same soak, a burst of writes
was capped while half a core idled, and the trainer spent 0.39 of a core on audits that changed nothing.

## Priority

| Option | Verdict |
| --- | --- |
| Lower a running thread's nice value | Needs privileges |
| Control groups | The same |
| Run all upkeep above searches | Every large merge would delay searches, though most can wait. Not built |
| Give searches fewer turns while upkeep is behind | Does nothing on one core, and idles a core while a merge waits for the disk. Not built |
| Choose each job's lane by its backlog | Chosen |

A job keeps the priority that it began with, so a long merge that began in calm ends slowly. The thresholds are reasoned and not tuned.
The gain was measured for training only. **No long overload has been run to show it for merges.**

## Applying on idle cores

A resting apply lane now starts a job whenever searches leave a core idle. We ran a keyword burst on four cores of a busy machine, with 100,000 documents,
4,000 writes and 700 searches a second, alternating the two rules.

| Rule | Longest apply lag, ms | Searches missed of 35,000 |
| --- | --- | --- |
| Rest regardless | 165, 961 | 2,790, 3,908 |
| Use idle cores | 166, 166 | 2,415, 2,789 |

The burst needed about 0.58 of a core, which is close to the cap. So this shows that the change does no harm there, and little more.

## The false drift

The settler puts the worst-fitting rows again, and the trainer took them for new documents. It now leaves them out when it asks whether to audit early.
We did not leave them out of every sample of the newest rows, as a first patch did: audits should go on aiming at them, since they are the hardest to find.

With 300,000 documents and 3,000 writes a second, the trainer used 0.19 of a core before and 0.03 after, over about 100 s that followed the first audit.
That is one run each, and the second leaves out the regular audit, which adds about 0.03.

Under `--drift`, recall@100 was at least 0.991 in every 10 s. The build before these changes had at least 0.990 during the drift.
