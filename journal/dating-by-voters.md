# The voters date a batch that has no stamp

## The problem
In the first form of [stamps](stamps.md), a gateway dated a request by the commits that it had heard of, and counted the steps from when it had heard. Two gateways hear of a commit up to 40 ms apart,
and one that is cut off hears nothing. So an abandoned draft at one gateway could get a higher stamp than its correction at another. The correction got 200 and lost.

In a test on real processes, twelve writers each sent a draft, often with a stalled body, and a correction 25 to 300 ms later. Voters and gateways were paused meanwhile, for 40 s.

| Program | Pairs | Corrections lost |
| --- | --- | --- |
| 0.3.0, a release build, two runs | 5,006 | 0 |
| Dated by the gateway's own sightings | 1,683 | 11, with gaps of 25 to 100 ms |
| Dated by the voters, three runs | 5,210 | 8, with gaps of 25 to 100 ms |
| The same, with a look-up after a stalled body, two runs | 3,902 | 2, both with a gap of 25 ms at one gateway |

The last three were debug builds on an overloaded machine. The last two losses are probably waits of under 100 ms before the gateway read the draft, which no version notices. That was not proven.

## The design
Each voter remembers when it applied its last 8,192 commits, and a barrier can ask for their ages. A commit counts from when a quorum had applied it. That is one instant for the whole cluster,
and a gateway can learn it to within a round trip, however late it asks. Only batches without a stamp ask, so searches and stamped batches pay nothing.

| Option | Why not, on paper |
| --- | --- |
| Barriers every 20 ms | It doubles the idle traffic, and does nothing for an outage |
| The commit times of records | They can jump when the leader changes or a clock is set |
| The first voter to apply a commit | If the leader alone has applied it when the network fails, quorums with and without the leader disagree for the whole outage |
| Ages in every barrier | The lists grow just when a link is congested |

A batch that waits out an outage of its gateway is now saved, where it got 503 after 2 s. It gets 503 if most voters have restarted since it came.
That is a cost, since 0.3.0 saved such a batch, and a test of drains had relied on it. The refusal stays: a high stamp could undo a correction, and a low one could lose
to a draft that the log has lost and a shard later hands over. A batch with a stamp is saved as before.

One guess was wrong: that the 8 remaining losses came from bounds that were up to 40 ms apart. Asking again above 10 ms changed nothing. Most were a correction that had lain in a paused gateway's socket,
and so took a low stamp, and a draft whose body came afterwards. Such a draft now looks for a rival first, without waiting for lagging shards.

## Bursts
A held-up batch waits twice for the shards, so in a burst its answer takes up to twice the lag. Each wait used to end after 15 s. With 150 writers on an overloaded machine, 117 of 507 batches then got 503,
and 10 got 429. A wait now lasts while the shards advance. All 285 batches were saved, the slowest in 29 s, at about the same rate: 43,000 puts/s against 50,000, in one rough run each.
Dropping the first wait would halve the time, but a held-up draft could then undo a held-up correction.

## What stayed open
[The leader now closes it](rivals-at-the-leader.md), and the look-ups above are gone from the usual path.

A correction that lay unread for a while takes the stamp of that wait's start. If its draft reached another gateway during the wait, was stamped, and was then held up until the correction had been answered, the draft wins.
0.3.0's leader refused whichever of the two came second. Without its memory of puts, these were considered:

| Option | Why not |
| --- | --- |
| 503 for every batch that lay unread | A busy gateway refuses a burst of new filings |
| The waiting batch takes the higher stamp | The same loss with the roles swapped, and it can then hit a stamped correction |
| A last commit for every batch, which the waiting one outwaits | In a burst, batches miss their last commit over and over |
