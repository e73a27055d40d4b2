# Batches at a fixed pace, and one load signal

This replaces the link pacer of [write-pacing.md](write-pacing.md), the shedding of
[waves-and-shedding.md](waves-and-shedding.md) and the choice of replica in [routing-and-queues.md](routing-and-queues.md).

[Idle cores beside a queue](idle-cores.md) changed the pace, the size of convoys, when hits come with the gather, and the queue at which searches are shed.

## The problem

On virtual machines a call costs each side 100-200 µs, whatever is in it. The release made three calls to each partition for
each search, and relied on a pacer on every link to join them. On ten partitions a gateway still handled about 40 packets a search.
Shedding read latency, which included that pacing, and calls came in three classes that guessed at their cost.

## What was built

Up to 32 requests of a wave form a convoy. Each stays a task of its own, and hands its round of calls to the convoy, which sends
one batch to each partition. A call is encoded once for all partitions. The shard answers in slices, each with its queue's wait and
applied commits, and sends an empty one every 25 ms. So slow work can be told from a lost machine, and no call needs a class.

## Ten partitions

Ten two-core shards, three two-core gateways, one log node, TLS, a million stand-in documents, 1,000 writes/s for each index and 1,000
searches/s. That was 70% of the first capacity measured, but the slowest shards were at times full, and up to 16% were shed. Variants took
turns of 10 s, and two gateways were read in each. Packets are all that the machine's interface carried, both ways, with clients',
writers' and acknowledgements. In the rows marked *, the other, idle cluster on the same machines adds a few a search.

| Variant | Turns | Gateway's packets a search | A shard's packets a second |
| --- | --- | --- | --- |
| 2dc3b9e * | 2 | 41-43 | 3,470-3,680 |
| No pacer and no batches (convoys of one) * | 1 | 45-46 | 3,100-4,000 |
| Batches, pace 16 ms * | 3 | 15.6-17.5 | 1,370-1,560 |
| The same, with five hits in each gather * | 3 | 14.1-15.5 | 1,130-1,330 |
| With hits, pace 6 ms * | 1 | 23.5-23.7 | 1,860-1,910 |
| With hits, pace 26 ms * | 1 | 11.5 | 1,050-1,070 |
| **With hits, pace 24 ms** (chosen) | 4 | 10.4-13.5 | 820-910 |

The last row is about 8.5 packets a search to and from shards. The higher figures are turns in which searches were shed. Mean latency
moved more with the shards' load than with the pace. Hits with the gather took 1-25 ms off it, and may cost the shards a little CPU, so they are
kept to small waves.

| CPU µs a search outside the stages, by `bench` | Gateway | Shards | Both |
| --- | --- | --- | --- |
| 2dc3b9e at 1,000/s | 1,074 | 1,668 | 2,742 |
| Batches at 1,000/s, two runs | 697, 753 | 660, 650 | 1,357, 1,403 |
| 2dc3b9e, a ramp from 1,000 to 5,000/s | 950 | 1,289 | 2,239 |
| Batches at 16 ms, the same ramp | 690 | 454 | 1,144 |

In that ramp both answered about 1,500/s from 2,000 offered upwards, since the dense stage took half of the CPU. At 12 searches/s, in three
alternating runs, medians were 23.4, 23.3 and 18.2 ms, against the release's 25.1, 22.4 and 20.0.

## One gateway at 8,000 searches/s

A five-core machine with the gateway and the log, two shards with 1,500 documents, TLS and HTTP/2. Round trips took 3-4 ms. Turns were
3 s long, and like turns differ by up to 15%.

| Variant | Gateway's CPU µs a search |
| --- | --- |
| Convoys of one | 349 |
| Convoys of 32, pace 8 ms | 265, 269, 274 |
| The same, with 32 HTTP/2 requests on one task (93e0bc2, removed in a1394f4) | 237, 252, 268, 270 |
| With 96 on one task | 246, 250, 271 |
| With 32 on one task, and no waiting for the convoy; a pace of 4 ms; of 16 ms; convoys of 64 | 279; 251; 253; 205 (one turn each) |

Over that whole run, `bench` charged a search 227 µs on the gateway and 140 on the shards outside the stages. The four steps took 30-36 ms, of
which the round trips were 10 or more.

**Roofline.** Six messages for 32 searches, and a barrier for 64, are about 35 µs a search. One thread ran the whole gateway at 4,000/s in 198
and 246 µs, where five threads took 351 and 383. That profile is flat: allocation 15%, the kernel 13%, sorting 10% (since rewritten, and not timed apart),
HTTP/2 9% and postcard 7%. The wrong guess was that sharing a task would close the gap between one thread and five. What is left is cache misses,
most visibly in the allocator, so fewer and smaller allocations are the next thing to try. Convoys of 64 deserve a second look.

## Shedding

These runs had one partition of two replicas, with five and six cores, and a million real-text documents.

| Rule | Outcome |
| --- | --- |
| Refuse in proportion, from a queue of 60 ms to one of 110 | Offered 3,000, 4,000 and 10,000/s, it answered 2,542, 2,934 and 2,870. By arithmetic the queue then stands near 100 ms |
| Add the recent share refused, to hold 55 ms (4566044) | After three bursts on that cluster, it answered 1,600/s whether 2,000 or 7,500 were offered. The queue swung between 3 and 150 ms |
| Scale the recent share let in (a951f40, chosen) | In a model with reports 50 ms late, the queue stays under 100 ms at six times capacity. On the cluster, no gain showed: 53, 70 and 71% of the answers came within 200 ms, against 71, 65 and 57% |

**Throughput holds under overload, but with dear searches the latency goal does not.** At three times capacity, the gather took 150-200 ms on
average, and each of the other two rounds about 25. The signal is the wait for a first turn. It leaves out the time that a search then spends parked.

That was a worse fault at first. On 64 cores, the wait for a first turn stayed short while 256 searches were parked on each shard. One gateway let in 194,626
searches, of which 61,642 finished gathering. The rest were refused or ran out of time after work had gone into them. The shard's queue has allowed for parked searches since c8fe60d.

## Losses and bursts

The same cluster, at 700 searches/s, in windows of 10 s.

| Event | p99, ms | Refused | The other indexes' write p99, ms |
| --- | --- | --- | --- |
| One of the two replicas paused for 12 s | 168, 168 | None | |
| One killed for 12 s | 324, 180 | 56 of 13,900 | |
| Keyword writes from 5,000 to 25,000/s | 170, 138 | None | From 45 and 58 to 54 and 61 |
| The same again | Missed, 214 | 125 | From 44 and 56 to 47 and 59 |
| A third time, with encoding not capped | Missed, missed | 911 | From 45 and 57 to 47 and 58 |

Each burst went worse than the one before, so the last row says nothing of the cap. The gateway had cores to spare, and the cap's gain is not measured.

## Mistakes

- Letting a lone request start its wave at once made one that only watches the watermark spin. Under simulated time it never ended. Waves are 1 ms apart at least.
- Fewer polls made the simulation's growth test fail by a hair, 1.2506 against 1.25, as a shard's fixed calls no longer hid the growth of its relays. With polls
  100 ms apart at most, in place of 120, it passes. Its margin is thin until a relay takes fewer calls.
- The gateway was meant to shrink. Without tests it went from about 7,500 lines to 8,000, as one `impl` became files with their own imports.
