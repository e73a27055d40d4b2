# Pacing writes on the search link

**Problem.** At 6,000 searches/s, gateways and shards exchange about 150,000 calls a second. On the test machines a
prototype measured about 45 µs of CPU on each side for a small call under load, nearly all of it the socket write
and the wake-up that follows. That would be 13 of 64 cores. Writing all waiting frames together is not enough: at a
few thousand calls/s on one connection, the last write has finished before the next frame arrives (the unpaced rows
below make one write a call).

**Options.**

| Option | Verdict |
| --- | --- |
| Write at once | Kept for every other link. Measured below. |
| Nagle's algorithm | Not built. It waits for an acknowledgement, which the peer may delay by 40 ms. |
| A fixed gap after each write | Not built. A lone search makes three calls in a row, and would wait at each. |
| A token bucket: 6 writes, one more every 1.5 ms | Chosen. If a wait gathers no second frame the bucket refills, so one caller in a loop seldom waits. |

**Measured** with `cargo run --release --example search_link`: one process, both ends of one loopback connection with
TLS, 500-byte echoes arriving at random, four cores of a busy AMD EPYC virtual machine. Three alternating runs of 2 s
each. CPU is for both ends, and includes waking the runtime for each call.

| Calls/s | Paced | Writes/s each way | CPU µs a call | Median µs |
| --- | --- | --- | --- | --- |
| 200 | no | 183-205 | 268-296 | 282-333 |
| 200 | yes | 188-201 | 271-279 | 299-327 |
| 3,000 | no | 2,952-2,963 | 71-101 | 101-132 |
| 3,000 | yes | 781-815 | 81-90 | 2,345-2,380 |
| 20,000 | no | 18,112-18,555 | 41-50 | 98-161 |
| 20,000 | yes | 670-671 | 29-31 | 2,350-2,376 |

Pacing costs nothing when idle and about 2.3 ms a call when busy. It cuts writes to a quarter at 3,000 calls/s, and to
a twenty-seventh at 20,000.

**What is not shown.** Loopback writes are cheap, so at 3,000 calls/s the CPU saved here is within the noise. The case
for pacing at that rate rests on the prototype's 45 µs, and has yet to be timed between machines. If it doesn't hold
there, a search would gain up to 7 ms from turning it off.
