# Lag and staleness

**Problem.** In a burst, one index can fall 60 s behind. A search ranks only what all three views hold, so
fresh filings then vanish, and nothing in the hits shows it. The obvious measure, the age of the pinned commit,
misses the usual case: a writer fleet that is behind still commits several times a second, with fresh times
and old events. OpenSearch users report both halves of this: a replica far behind that keeps serving
(opensearch-project/OpenSearch 17032), and a lag figure that grows on an idle index (11211).

**Decision.** Treat lag as two things, and measure and bound each.

| Kind | Measured by | Bounded by |
| --- | --- | --- |
| Inside: saved, not yet applied | The pinned commit's age | Dropping a lagging replica from the rotation; throttling that index's puts at 10 s |
| Upstream: not yet written | Writers' watermarks or, without them, the oldest document that another index has and this one lacks | The client's staleness limit |

Throttling turns the first kind into the second, so neither measure would do alone. Deletes are never
throttled, and sealing does not depend on either kind.

## Evidence

The token fleet stops for 60 s and then catches up, under `tidemark bench run --skew token --documents 10000
--writes 500 --searches 100 --seconds 100`. 30% of searches set a 5 s limit. One run each, two partitions, on a
32-core virtual machine with a load average of 55-80 from other work. The benchmark knows the true lag from its
own writers.

| | With watermarks | Without |
| --- | --- | --- |
| Lag inside the cluster, at most | 127 ms | 135 ms |
| True lag, at most | 60,288 ms | 60,264 ms |
| Answers compared; understated | 8,237; none | 8,076; none |
| Overstated by, median / p99 / most | 39 / 194 / 401 ms | 22 / 213 / 446 ms |
| Refusals; judged needless | 2,126; none | 1,998; none |
| Drained in | 13 s | 12 s |

The first two rows are the case for the decision: the commit's age alone would have said a fraction of a second
where the truth was a minute. The large overstatements are probably moments when the gateway had no core, since
a gap between barriers counts as age. Inference without watermarks did as well here, but it sees only new
documents. A fleet that is behind on edits alone is invisible without watermarks.

## Where the watermark comes from

| Option | Verdict |
| --- | --- |
| One node publishes it for all | Not built. That node would sit on every search's path, and hear from every replica. |
| The least of all replicas | Not built. One sick replica would freeze it. |
| The most of any replica | Not built. Only one replica could serve each new commit, so nothing could be balanced or hedged. |
| The least of those that have what a peer had a moment ago, worked out by each gateway | Chosen. |

Two mistakes in the first version (e081519), both found before it ran under load. A property test showed the
watermark going back although a replica could still serve it. And a replica that left the rotation while
always one commit behind could never return, because the watermark moved on each time it caught up. It now
holds the watermark still until it is level.

With 2 x 3 shards at 250 searches/s, three shards and three log nodes were each paused for 5 s, and then one
shard and two log nodes were killed, one at a time. An undisturbed cluster ran beside it.

| | Disturbed | Undisturbed |
| --- | --- | --- |
| Searches; failed | 22,574; none | 22,435; none |
| Worst p99 in a 10 s window; slowest search | 23 ms; 60 ms | 20 ms; 34 ms |
| Write to searchable, p99, in windows with no election | 32-90 ms | 31-45 ms |
| The same in the two windows that lost a leader | 1.2-1.4 s | |

An earlier try at twice the rate, with the machine's load average near 80, had 4% of its searches shed and a p99
over 200 ms. Two other clusters running then were slow in the same windows, so it says little either way.

## Clocks

| Option | Verdict |
| --- | --- |
| The gateway's wall clock alone | A clock a minute slow hides a minute of lag. |
| The latest of all clocks | One fast voter would make every gateway refuse every limited search. |
| Monotonic clocks alone | They say nothing on a gateway that has just started, and source times are wall times. |
| The largest of: own clock, the median with the voters', and monotonic bounds from barriers | Chosen. A fast gateway overstates, but harms only itself. |

These were reasoned, not timed. A property test moves one clock a minute either way, stalls the sequencer and
starts the gateway at random times. It checks that staleness is never understated, and that with right clocks it
is overstated by no more than the gap between barriers. The simulator then found a case with two
wrong clocks: after a 40 s outage, a restarted gateway and one voter, both a minute slow, reported an old commit
as 9.6 s stale when it was 48.8 s. The sequencers' monotonic time leaves out outages, so the gap between two
commits is now also measured by their times. A gateway that has never seen a commit arrive has no bound
at all, and waits.

### What stamps can't show

Real machines then showed staleness 2-23 ms too low wherever the writers' clock led the cluster's, and the simulation
had to leave out new gateways beside a majority of wrong clocks. Both errors are visible only at the sequencer, at the
moment that they happen, so it now keeps bounds on them and barriers carry those.

| Option for a writer's lead | Verdict |
| --- | --- |
| Cut the watermark down to its arrival, or let our writers send it earlier | Not built. `source_time` would differ from what was sent, and a program that waits for its own watermark would wait for ever. |
| The writer sends its clock's reading | Not built. It understates by the request's time in transit, which has no bound. |
| Remember the largest lead that a writer ever proved | Not built. Once its clock is mended it would look that far behind for good. |
| A lead in every stamp | Not built. It changes each record's hash and four stored formats. |
| The writer bounds its lead from the last answer, and the sequencer cuts at arrival, both beside `source_time` | Chosen. It overstates by the time from a tick to its acknowledgement. |

For outages, reporting every older commit as of unknown age would be rigorous, but with right clocks each held search
would read as years stale after a restart. Comparing each voter's clock with its own earlier reading is exact with
right clocks, ignores constant errors, and fails only if all are set back during the outage by less than its length.
No node could tell that case from a shorter outage.

One answer without watermarks was flagged at 4,107 ms against 4,117 ms, and its details were not kept. The benchmark's
check had two faults that each give such a report, and a test now shows each. It took a new document for missing until
the batch that appends it arrived, though another writer's edit can bring it first, which is likeliest when a throttle
pulls the writers apart; the cluster then rightly names the next document, a commit later. And it subtracted commit
times, on the cluster's clock, from its own. Which of the two it was is not known.

## A lead that grew in transit

The independent check found `clock_lead_ms` too small in 2 of 31,328 stages. Commit times had stood still after the writer
measured its lead and before its batch landed. With all clocks set back 10 s and a batch 12 s late, staleness read 2.4 s.
The sequencer now adds the time lost since the writer's last watermark arrived. Counting from that watermark's own time needs no
new state, but after an unmeasured outage the writer would have stayed ten years stale for good.

## Missing documents always count

The first design let a watermark replace `missing_since`, and stopped counting a document after ten minutes. Both hid real lag.
A token fleet 60 s behind read 160 ms if its clock was 60 s fast, and 900 lost filings read 591 s and then 150 ms. A jump of the
clocks also fired the timer. Both rules existed so that one lost put would not stop all limited searches for ever. That is a
decision for a person, so it became `tolerate_missing` and the waiver. The options below were reasoned, not timed.

| Option for the waiver | Verdict |
| --- | --- |
| Ids, marked in each shard's table | Not built. It changes the records, their hashes and the shard files. |
| Ids, kept by the sequencer and sent with each search | Not built. Its cost grows with the ids, and an import without vectors leaves millions. |
| One time for each index, carried by the barrier | Wrong alone. A delete can make a document missing "since" a put from years before, and the time would cover it unseen. |
| That time, and the commits at which it was granted | Chosen. Documents with deletes have gaps in a second log too, so a search visits only those among the waived. |

The ten minutes had also bounded the search for closed gaps, which a hold keeps for days. Without it each new view would have
passed over every second since the oldest hold, so the log remembers which seconds its latest gaps were closed in.

The first round's gaps are read beside the barrier, so they can include a document that was sealed a moment ago. Refusing on them
alone would have made "seal it" fail as a remedy while an index lags. A refusal therefore asks once more under the barrier's seals,
which also fetches the id. Only searches with a limit ask in the first round, and for `tolerate_missing` + 1 times, not always 101.

## Clocks that jump ahead

Two of three clocks went 15 minutes ahead for 4 s. Commit times followed and then stood still, and staleness read 929 s until the
clocks caught up.

| Option | Verdict |
| --- | --- |
| Never advance faster than monotonic time | Not built. A slow clock that is set right would never be followed. |
| Catch up at twice the rate | Not built. An hour's correction would refuse searches for an hour. |
| Age watermarks by the clocks once they return | Not built. Clocks set back to right and set back to wrong look the same, and the second understates. |
| Cap by monotonic time, and follow a jump that lasts: 20 s for all clocks, 5 minutes for most | Chosen. A wrong jump that outlasts the wait still freezes commit times, which overstates. |

The leader applies the cap before it proposes, so old ticks replay unchanged. A first version let the ceiling drift by a twentieth,
which would have let a five-minute jump move it by 15 s.

Remembering the largest lead that a writer has proved was considered again, for writers that send no `clock_lead_ms`. It fails the
same way as before, and also after the cluster's own clocks were slow.

## A paused gateway

A gateway bounded a commit's age by the last barrier that did not show it. After a 10 s pause that barrier was 10 s old for every
commit made meanwhile. Such a commit is placed from the next one that the gateway sees arrive, and requests wait up to 400 ms for that.
