# A slow replica was worse than a dead one

## The problem

Three runs on real machines did not count, since writes took 1.4-5 s to become searchable while the best replicas lagged by under 0.25 s. In one, four busy loops beside one of six shards
missed 9% of the searches at half of capacity, where killing that shard missed none.

## The cause

[A crowded partition](routing-and-queues.md#bursts) lets a replica trail by 3 s and still take searches, and the watermark waits for it. One wave with a queue on every replica turns that on for 15 s.
That alone would only make answers staler. But a request for later commits waited on the gateway *for the watermark*, although two replicas had them. That held up:

- every search in a writer's session, which is how the benchmark measures "searchable";
- every analyst whose last answer came from a gateway that had given the laggard up, since each gateway decides that for itself;
- the look-ups of writes that need a recent commit.

The simulation had no writes in its tests of slow shards, and no sessions, which is why [it never showed this](after-a-loss.md#a-slow-shard).

## What changed

1. **A request waits only until each partition has one replica near its commits.** Calls already preferred the replicas that have them.
2. **A busy gateway no longer follows its last answer.** So that a person never sees time step back, a wave of up to four requests was pinned no earlier than the last answer. At 800 searches a second, that is about half of the waves.
   With the first change alone, writers' searches would thus lead everybody to the fastest replica. "Quiet" now means four open requests.
3. **A replica that keeps calls waiting for seals is passed over** until it applies another commit. Its queue is empty, so it attracted calls, and each lost 55 ms before it moved.

## Figures

These are from [the simulation](../crates/tools/sim/tests/sim/failover/slow_replicas.rs): three one-core replicas, three gateways, sessions that go from one to the next, and three writers that search at their commits.
One analyst in twenty goes on from a writer's session. Each is one run of 10 s. Times are p99 in ms, before and after.

| Fault | Load | Missed | Search | Searchable | Staleness |
| --- | --- | --- | --- | --- | --- |
| One has half of its core, and applies slowly | 60% | 0, 0 | 110, 99 | 1,187, 128 | 1,296, 1,388 |
| Two in turn stop applying for seconds | 60% | 0, 0 | 72, 108 | 2,335, 221 | 2,562, 2,027 |
| Two in turn get no records for 3 s | 60% | 0, 0 | 145, 123 | 2,744, 194 | 2,928, 2,629 |
| Each applies at another pace | 85% | 4.5%, 0 | 808, 85 | 2,045, 606 | 2,012, 1,407 |
| Two apply far slower than the third | 85% | 13.7%, 5.8% | 840, 134 | 2,999, 1,470 | 2,750, 2,624 |
| None | 95% | 0, 0 | 127, 130 | 158, 169 | 216, 217 |

Each change by itself was timed in an earlier form of the test: 20 s, one search in fifty at 45 ms, and the writers' searches on top of the load. The third change then passed a replica over for longer than it does now.

| One has half of its core, at 60% | Over 200 ms, of 12,059 | Search | Searchable | Staleness |
| --- | --- | --- | --- | --- |
| Before | 400 | 737 | 1,208 | 1,452 |
| The first change alone | 177, and 13 missed | 828 | 1,801 | 1,021 |
| With the second | 117 | 186 | 586 | 1,267 |
| **With the third** | 55 | 130 | 486 | 1,529 |
| And a tolerance that grows with the time spent crowded | 151 | 333 | 795 | 428 |

With six replicas at half load, of which three in turn got no records for 4 s, searchable was 1,878 ms before, as on the real machines, and 107 after.

### On real processes

Three shards of two cores had 300,000 real passages, with eight busy loops on one's cores. The machine's load average was over 100, so even a healthy shard's searches waited eight times as long as they ran, and no run counted.
The gateways were a development build, with the third change in its earlier form. Old and new ran in turn for 30 s each. Times are the worst index's p99 in ms, before and after.

| Searches a second | Acknowledged | Searchable | Missed |
| --- | --- | --- | --- |
| 500 | 590, 492 | 3,359, 1,245 | 17%, 7% |
| 400 | 299, 1,376 | 2,933, 2,507 | 2%, 29% |
| 400 | 418, 362 | 3,801, 651 | 12%, 1% |

This shows the fault, and that searchable now stays within about a second of the acknowledgement. The misses were nearly all shed, and rose and fell with the acknowledgements' time, so we put them down to the machine. **The 9% of the full-size run was not reproduced as such.** We infer that
they were analysts who waited on the gateway.

## What did not help

**The obvious fix made it worse by itself,** as the table shows. We had expected the herd to come from the writers' own searches, which are few.

**Tolerating less.** In the last row, the 3 s are not granted at once, but grow at twice the time spent crowded and fade at a fifth of the rest. Answers are fresher, but the laggard leaves and returns again and again, and each exit makes a queue.
With even costs it had 175 late searches against 20. So the 3 s stay.

## What is left

- A search without a session can still be up to 3 s staler than the best replica while one trails, and says so. `"wait": "searchable"` promises that such searches see the write, so it waits as long.
- When two of three replicas can't keep up with the writes at 85%, they fall out after 3 s, and searches are shed.

## A starved shard's catching up slowed it down

Once a shard is out of the rotation no search queues there, so it built further keyword steps on the `catch-up` lane, at a low priority. Steps are published in order.
Beside the busy loops, that lane ran for 0.017 of a core and waited for 0.96, while `apply-keyword` ran for 0.027 and waited for only 0.08.

Now each build is timed. If one there took a second longer than the index's own lane would have needed for all the steps in hand, the lane rests for ten times as long, and five minutes at most.

| Not chosen | Why |
| --- | --- |
| A higher priority | It would take cores from searches in a burst |
| Building a late step again on the own lane | The first build can't be stopped, and would keep memory that nothing counts |

The first slow build still holds the replica up, and so does each later trial. This was tested in the simulation only, where such a build takes up to 6 s and any other job up to 0.2 s.
Of 40 searches, one a second, 29 were over 2 s stale before, and 4 after. A first form of the test, with one hiccup and quicker jobs, passed without the change too, since one large step then caught up.
