# Waves, shedding and connections at the gateway

## Waves

**Problem.** A search over 8 partitions makes about 22 calls. A call's cost is mostly its socket write and the
wake-up at the other end, and ten cores of gateways must carry up to 12,000 searches/s. Every search already
waits for a barrier that it shares with others, so it can share its replicas with them too.

**Measured** with `tidemark bench run --documents 4000 --writes 50 --searches 1500 --seconds 7`, on 8 x 3 shards
over loopback, at 5d4f054 with `PACE` and `REQUESTS_PER_ROUTE` changed. The options took turns, three times.
Figures are CPU µs a search on the gateway, plus on the shards outside the stages. The machine's load average
was 68-110 on 32 cores. A run marked * shed some searches or had a median over 40 ms; starved processes batch
by accident, so those runs differ little.

| Pace | Searches that share replicas | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| None | 1 | 527 + 959 * | 1,007 + 2,874 (median 12.5 ms) | 592 + 1,589 * |
| 8 ms | 1 | 465 + 1,119 * | 836 + 2,335 (17.2 ms) | 524 + 1,270 * |
| 8 ms | 16 | 400 + 998 * | 618 + 1,425 (19.3 ms) | 713 + 1,163 * |
| 16 ms | 32 | 466 + 987 * | 496 + 992 (28.7 ms) * | 656 + 1,168 * |

Only the second round is fair, and it is one round. It says that sharing replicas matters more than pacing, that
together they halve the cost of calls, and that most of the saving is on the shards. The choice is 12 ms and 24,
with a shorter pace after a small wave so that a lone client does not wait. Repeat this on quiet machines.

A profile of the gateway was flat: a quarter in the kernel, a tenth in the allocator, and no function of ours
over 2%.

## Shedding

| Option | Verdict |
| --- | --- |
| A fixed limit on running searches | Not built. The right number is rate times latency, which varies a hundredfold between clusters. |
| Only the shards refuse, by their queues | Kept, but too late alone: other partitions have already done that search's work. |
| Limit = measured rate x latency wanted (e081519) | Spiralled. |
| The same, undone when cuts don't help | Chosen. |

The wrong guess was that slow means queued. In the starred runs above, searches took over 100 ms because
processes waited for cores. Each cut lowered the rate and not the latency, which called for another cut, and some
runs refused more than half their searches. A slow link would do the same. In a model with 110-400 ms of fixed
latency the chosen rule ends up refusing nothing, and at three times capacity it keeps every answer under 130 ms.

## Connections

The first run on real machines, with HTTPS and HTTP/1.1 only, collapsed past capacity. Slow answers made clients
open more connections, whose handshakes and new buffers took the cores, until barriers and heartbeats missed their
deadlines. Shedding could not help, as the cost came before any request. So the gateway now speaks HTTP/2, which
needs no new connection for a new request, and makes handshakes on one thread of low priority.

After the change, a gateway with one worker thread was offered 1,000, 9,000 and again 1,000 searches/s over TLS,
for 10 s each. It went on answering about 1,050 a second over HTTP/2 and 790 over HTTP/1.1, missed no barrier, and
recovered within the next window. The searches that it took were not fast, though: the slowest took 1.4 s. That is
one run each, at a load average of 170, and has yet to be repeated on real machines.
