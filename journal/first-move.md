# The first codebook during a bulk load

**Problem.** For two minutes after a load of 20 million stand-in documents, 59% of the searches were shed while dense rows moved to their codebook.

We loaded one partition on one virtual machine with eight threads, and read the trainer's directives from its log. There were four causes.

| Cause | Change |
| --- | --- |
| A put went to the old generation until the move had reached its share of the keys. Each step waits behind the load's backlog, so the load outran the move | Under version 3 every put goes to the new codebook. Only the rows from before it move, and steps are sized by those |
| If the trainer's first look fell just after the load began, it made a codebook of 1,000 cells. It then retrained at 420,000 rows, and moved 3 million at its calm pace, for 150 s | It waits for the full sample whatever codebook it has. A move from an outgrown codebook takes long steps, and rests half a second at most |
| Training and filing had one thread each | When the codebook is outgrown they have half of the cores |
| One row in 20 could be a stray during a move, and they took 25 s to settle | One in 200, and a backlog settles in 16 steps |

| Load | The codebook is installed | The move ends | Shed in the next minute |
| --- | --- | --- | --- |
| 7 million real-text documents in 108 s | After 24 s | As the load ends | 14 of 30,000, at 500 searches/s |
| 6 million short stand-in documents in 48 s | After 23 s | 38 s after the load | Most, until then |

Each is one run, and the second was before the last change. **A short, fast load still leaves up to a minute of dear searches.** At over 100,000 rows a second, millions arrive while the
codebook is trained on cores that the load has taken. Pacing dense puts until then would mend that, but the dense index would fall behind the other two, and a healthy cluster would miss its promise
of prompt writes. We did not build it.

A later move, for drift, keeps its calm pace of half a core. Searches then read both generations, and the old one's dead rows until they are merged away. We did not measure one under load.
