# One queue for searches

[Idle cores beside a queue](idle-cores.md) changed the length of a turn, the parked jobs' least share and the share of a burst, and removed the spare threads and the meter's short laps.

## The problem

A shard guessed which searches were heavy, in one of three places that each did so differently, and ran those on a second lane.
A search that overran 20 ms was thrown away and run again there. With real legal text that is no rare case: every root counted
as heavy, and so ordinary searches with connectors waited behind any client's scans. The gateway shed by latency, and so shed the
innocent too.

Unless they say otherwise, figures are from `tidemark bench contention` on one virtual machine: 2 million documents of real text in one
shard, pinned to two cores, with the other nodes and the clients on other cores. The ordinary searches ask for snippets and take about half of the
shard. Beside them, 16 clients send dear searches without pause. Each kind ran for 10-12 s.

## The design

A job is parked inside its `stop` callback, on its own thread, and the core goes to another. Running the other job on the same stack
would save the switch, but the outer job could then not go on before the inner one ended, and the damage guard's notes belong to the thread.
[The internals page](../docs/internals/environment.md#searches-take-turns) has the rules. Parking was the easy part. The order took four tries.

## The order

The stages became about twice as cheap between the second row and the third, so the rate was doubled. Compare the first two rows, and the rest.

| Ordinary p99 in ms, beside | `exact` | Paragraphs | 2,000 candidates |
| --- | --- | --- | --- |
| Two lanes, 150/s | 618, shed, shed | 218, 369, 424 | 18-23% shed |
| 1. Least served first; a fifth for the oldest (bb77549) | 471, shed, shed | 214, 442, 469 | 565, 713, 844 |
| 2. Half for the oldest that is still in time (c654d96), 300/s | 13% shed | 126, 0.8% shed | 13% shed |
| 3. A share by the number parked (4c7582c) | 204 | 163 | 159 |
| 4. That share rises with the cube (c8fe60d) | 180 | 156 | 150 |
| As it stands, with a spare thread | 161, 163, 164 | 166, 220, 1.4% shed | 158, 164, 167 |

In the last row, the dear searches had 0.7-0.85 of the two cores, and 0.4-0.65 in the first run. That run began soon after a burst of writes, and it
shed 1.4% with no dear clients too. Nearly every run lost one ordinary search of 3,000 to its 2 s deadline.

**One core misses the goal.** In a single run at 150/s, p99 was 647 ms beside paragraphs and 164 beside 2,000 candidates. Beside `exact` scans 5% failed, as they
did with no dear clients just before, soon after the shard had started. The model agrees: sixteen clients on half a core each wait out 32 searches' time.

1. **Least served first was a wrong guess.** It made the median four times better, and left p99 where it was. The dearest ordinary searches cost
   more than the other clients' do, and so waited behind all of them. The share for the oldest job went to those clients' own largest searches.
2. A queueing model, with log-normal costs, compared a dozen orders on 1, 2 and 8 cores. First come first served, round robin, and arrival plus
   a multiple of the time served each failed by seconds on some shape. Rescuing the oldest job that can still be in time was the most robust. But the model
   had no shedding, and on the machine the rescue's half lengthened the queue of new searches until the gateway shed them.
3. So the rescue only chooses among the parked jobs, and together they have a share that follows their number. That passed here, and **collapsed on 64 cores**, under an
   overload of searches of 5-40 ms. The wait counted only first turns, so gateways shed little. The pile reached its limit of 256, answers took 1.5 s, and two thirds
   of the searches were refused after their first turn.
4. Sixteen clients that wait for their answers can park only 16 jobs, while an overload parks ever more. That is the only difference that a shard can see.
   With the cube the pile settles near 45, and the predicted wait allows for it.

In the model, at three times capacity on 8 cores, with searches of 10 ms, the third order answers 67% of capacity in time and the fourth 95%. The price is that
the dearest 1-5% wait for up to their deadline. Serving the oldest first under overload cuts that tail to 0.3-0.6 s, but then only 50-90% are in time.

Sharing by client would tell the 16 from the rest directly. But an application sends all its users' searches over one connection with one key, and would lose to them.

## Overload

| Offered | Answered a second | Within 200 ms |
| --- | --- | --- |
| The mix on two cores, 2,400/s | 819 | 791 |
| Paragraphs alone on four cores, 1,500/s, three runs | 470, 588, 607 | 348, 533, 551 |

When every search is long, 74-91% of the answers are in time. Each waits about 90 ms for its first turn, which is where gateways shed, and then among the parked.

**Handing a core over left cores idle.** The kernel queues the woken thread on a busy core, as none is idle yet, and does not always pull it over. Three alternations,
with paragraphs on four cores:

| Spare threads awake | Idle | Answered a second |
| --- | --- | --- |
| 0 | 12, 9, 10% | 433, 508, 606 |
| 1 | 2, 4, 4% | 470, 588, 607 |
| 2 | 1, 2, 2% | 521, 533, 610 |

The choice is one for four cores. The machine's speed drifted too much to show the gain in answers. Waking through a pipe would tell the kernel that the waker is about
to sleep, but takes two descriptors for each of up to 256 threads, and was not tried.

## Bursts of writes

Four cores, 6,000 writes a second into each index, and five times that into the keyword index for 15 s. Single runs.

| Searches a second | The burst's share while searches queue | Shed in the worst 10 s | Keyword lag | Others searchable, p99 |
| --- | --- | --- | --- | --- |
| 700, a full machine | 15% | 21% | 3.8 s | 0.52 s |
| 700 | 10% | 18%, and 30% too stale | 7.7 s | 0.43 s |
| 500, seven tenths full | 15% | 5%, 5% | 0.7, 0.3 s | 0.34, 0.95 s |

A smaller share saved few searches, and pushed the lag past the clients' staleness limit, so it stays at 15%. **Searches do not keep all their cores**: this burst needs only about
that share, so it is hardly held back. The writers, gateway and log nodes share the machine's caches, which makes every search dearer during the burst; we did not separate that.

## The meter

Reading a thread's CPU time is a system call, and a search made eight on each shard. Laps under 0.3 ms are timed by the wall clock, which leaves one call for each longer
stage and one for a thread that has slept. At about 1 µs a call the gain is under 0.5% of a search, and was not measured apart.
