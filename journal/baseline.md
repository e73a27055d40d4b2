# The baseline

**Commit `e0a869a`** is the first that was measured to meet the one-machine line: 2.5 million documents, 3,750 writes/s
per index and 1,000 searches/s for five minutes, with p99 under 200 ms, recall of at least 0.95 and no wrong answer.

    taskset -c 0-15 benchmarks/one-machine.sh 2500000 3750 1000 300 --warm-up 240

It ran once, on 16 of the 32 cores of an AMD EPYC virtual machine with 125 GB and ext4. Those cores held 3 log nodes,
2 partitions of 1 replica, a gateway and the load generator. Two other benchmarks ran on the other 16.

| | |
| --- | --- |
| Load | 48.7 s |
| 299,838 searches | p50 23.4 ms, p99 40.4 ms, max 112 ms; none missed; the worst 10 s had p99 43.8 ms |
| Write acknowledged; searchable (p99, slowest index) | 57 ms; 123 ms |
| 525 answers against brute force | None wrong; keyword top 100 exact in 100 of 100; top 10 overlap 0.982 |
| Dense recall@100 | 0.985 unfiltered, 0.981 filtered, 0.980 and 0.986 freshly written |
| CPU per search | 5.9 ms: dense 2.73, keyword 1.43, token 0.27, prepare and fetch 0.08, rest of the shards 0.83, gateway 0.52, log 0.10 |
| CPU per write | 136 µs: log 71, gateway 30, apply 16, compaction 13, checkpoints 3, training 3 |
| Per document | 1,997 B of disk; 919 B of memory that can't be paged out |

## The runs that failed

The long warm-up matters. With the default of 20 s, the line has not been met.

| Commit | Cores | Result |
| --- | --- | --- |
| `1db4fa3` or just before | Shared, load average over 100 | Two thirds of the searches shed |
| `1afa89b` | 16 | p99 of 45-100 ms in most windows, but 7.5% shed: in the first 10 s, and for a minute from the 100th second |
| `2f03cd9` | 24 | 5.6% shed, all in the first 230 s, with dense at 13 ms a search over the run. In the last 40 s, p99 was 41-44 ms |

A bulk load outruns the trainer. The index is left with a codebook made for a fraction of its size, and then has to
train the next and move every row while searches scan both. That is our reading of the dense index's apply, compaction
and training time in those runs; the generations were not logged. More cores did not help, as we had guessed they
would. None of these runs gave a wrong answer.

## Later commits against it

Each comparison alternated the two commits three times on 16 cores, with 1,000 searches/s for 40 s.

| Against | Documents | Warm-up | CPU ms per search: baseline | The later commit | Reading |
| --- | --- | --- | --- | --- | --- |
| `7040927` | 1 million | 40 s | 6.62, 4.90, 5.00 | 7.47, 4.66, 5.48 | No gain |
| `3077ea2` | 2.5 million | 150 s | 12.9, 12.6, 15.8, and shedding | 5.5, 4.6, 4.3, with p99 of 45, 34 and 33 ms | Unfair to the baseline |
| `f910e0a` | 2.5 million | 260 s | 6.38, 7.40, 6.60 | 4.27, 3.76, 4.68 | 35% less |

The second looks like a gain of almost three times, but the baseline's codebook had not settled after 150 s. It shows
only that the later commit is ready sooner after a load. The third is the one in
[earlier-figures.md](earlier-figures.md#against-the-baseline). Of its 2.3 ms, the dense stage gave 1.4, the keyword stage
0.3, and the shards' other work 0.4. Writes did not get cheaper: applying a keyword write fell from 13 to 9 µs, but the
whole rose from 138 to 145 µs, and we did not find out why.

We also timed `1bc7174` against the release `a838651` under a keyword burst; the table is on the same page. We expected
gains throughout. CPU per search fell by a third, but two things got worse, and neither has been traced:

- The median search rose from 23.4 to 26.4 ms, in all three pairs. `f910e0a` had 20.6 ms at 2.5 million documents without
  a burst, so the commits between the two are the first place to look. Those runs are not like for like.
- The other indexes' write p99 during the burst was 42/35, 106/92 and 51/43 ms (dense/token), against the release's 47/39,
  46/40 and 50/42. The third misses 20% only because its calm p99 is lower than the release's. The second is a real
  stall, with a slowest write of about 175 ms in all three indexes. Calm windows differed by 2.3 ms at most, and the host was quiet.

## Skew, burst and paging

Each case had 8 cores, and ran once for each row. Skew and burst use a twentieth of the workload: 1 million documents,
1,500 writes/s and 300 searches/s.

| Case | Commit | Watermarks | The other indexes' write p99 | Drained in |
| --- | --- | --- | --- | --- |
| `130 --skew token --warm-up 30` | `1afa89b` | yes | -21%, -18% | 13.5 s |
| | | no | -27%, -27% | 13.6 s |
| `80 --burst keyword --warm-up 30` | `1afa89b` | yes | +21%, +25% | at once |
| | | no | +5%, +8% | at once |
| `70 --burst keyword --warm-up 170` | `e0a869a` | yes | -18%, -19% | at once |
| | | no | +32%, +26% | at once |

Two of the four bursts exceed the aim of 20%. But a calm window's write p99 ranged from 36 to 78 ms on the shared disk, so
these runs cannot tell such a rise from noise. The skew's falls are flattered by a codebook move in the time before it.
In all six, staleness was never below the true lag and no hit list was short. None of 4,148 checked refusals was
needless. The runs of `1afa89b` shed 0.5-2.2% of their searches, mostly before the burst or skew; those of `e0a869a` none.

Paging used `300000 3000 50 180 --warm-up 70` at `e0a869a`, which writes 1% of the corpus a second.

| | `--pagers 0` | `--pagers 7` |
| --- | --- | --- |
| Commits being paged at once, over the three indexes | 0 | 633 |
| Peak disk | 1,071 MB | 1,081 MB (+0.9%) |
| Peak memory of the shards | 2,123 MB | 2,177 MB (+2.5%) |
| Pages | | 24,231; none missed, none found wrong; p99 43 ms |

A page gathers its candidates again, and costs more than a fresh search. `--pagers 20` (400 pages a second) overloaded
the 8 cores at `2f03cd9`: 9% of pages were shed, and memory that can't be paged out rose by 22%.

## Why the checker keeps its own history

We first meant to hold the sampled commits and learn each revision through `read`. That route returns content, some
90 GB of token vectors at 20 million documents by our estimate, and would have trusted the cluster about what it holds.
Instead the writers record the commit of each batch, which with the seeded events gives every commit's contents.
Checking 525 answers at 2.5 million documents takes 5 s on 16 cores, so it is not split over machines.
