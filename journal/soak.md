# Two hours under steady load

## The question

[Cold tombstones](cold-tombstones.md) and [upkeep by backlog](upkeep-by-backlog.md) were each tested for minutes. Do CPU, memory and disk stay level for hours, through an erasure?

## The run

afffe5e3 ran once: one shard on two cores, with 1.2 million real documents, 3,750 writes/s an index, and 600 searches/s offered. That was about 70% of the most that it answered.
The log node, the gateway and the load shared two more cores. The run replaced each document 18 times on average, and deleted 5.4 million. An erasure began at minute 50, and took 110 s.

| Minutes | 2-20 | 20-40 | 40-60 | 60-80 | 80-100 | 100-118 |
| --- | --- | --- | --- | --- | --- | --- |
| The shard's stages, CPU ms a search | 1.72 | 1.51 | 1.48 | 1.60 | 1.60 | 1.55 |

| At minute | 10 | 30 | 50 | 70 | 90 | 110 |
| --- | --- | --- | --- | --- | --- | --- |
| The shard's anonymous memory, MiB | 1,799 | 1,665 | 1,843 | 1,832 | 1,785 | 1,835 |
| Its disk, MiB | 2,499 | 2,319 | 2,321 | 2,392 | 2,576 | 2,581 |
| Of that, cold tombstones | 9 | 26 | 44 | 62 | 79 | 95 |
| The log node's memory; disk | 154; 212 | 186; 219 | 184; 226 | 207; 215 | 173; 229 | 178; 221 |
| The gateway's memory | 117 | 143 | 133 | 125 | 120 | 116 |

All are level, apart from the tombstones at about 20 bytes each. No checked answer broke a promise, and recall was 0.965 or more.

## What it does not show

- **It does not count.** A tenth of the searches were shed, and p99 missed in every five minutes. The machine's other 28 cores and its disk were overloaded by other work.
  A quarter of the search threads' time also went to [needless counts](sharing-64-cores.md), which have since been removed.
- The gateway's log, which went to standard error and so was not rotated, reached 1 GB.
- The later changes to the allocator, the guard and the dense rule have had no soak.
