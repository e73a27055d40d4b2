# Stamps order the puts of one revision

## The problem
A correction may keep its revision, and up to 0.3.0 the put that landed last won. A draft that was held up anywhere could therefore undo its correction.
Each fix guarded one more place where a request can wait:

- The log's leader remembered hashes and arrival times of its last 200,000 puts, and turned away an order that had been overtaken.
- Where it could not remember, or a body came late, the gateway read the log back.
- Clients bounded each attempt with `land_within`, and waited until it had expired. Every import ended with 2 s of this, and left a file for the next import if it was killed.
- After a forced recovery, a replica read the log to tell a writer's put from a codebook's move, or from another replica's handover.

Six known faults remained. A copy that a proxy kept, or that a client sent again, still won. Handovers lost corrections once the log was trimmed. Sound corrections got 503 at a change of leader.
The reading was also dear. In tests by a model, a burst of 150 writers fell from 246,000 puts/s to 99,000-127,000, and a quarter of its batches got 503.
With writers 60 ms away, the log nodes sent 19 times the bytes that were written.

The common cause is that a put did not say when it was first sent.

## The design
Each put carries a stamp, and an index holds the highest pair of revision and stamp. Landing order then decides only ties, so retries, late copies and handovers need no guard.
A stamp is a commit number as clients see it, since that is the one clock that every node agrees on. Those numbers only grow, also across skips, recoveries and restores.

### Which commit a client may use
A put that was acknowledged in commit c has a stamp below c. So a batch beats everything that was acknowledged before it began if its stamp is the commit of any write that was *sent after* it began.

| Option | Result |
| --- | --- |
| The client's last acknowledged commit | Wrong. A is answered at commit 10. B saves a draft with stamp 11. A then corrects it with stamp 10, gets 200, and loses |
| The same, if it is under 200 ms old | Wrong in the same way, since B needs only two commits, or 40 ms |
| The same, and the gateway refuses it if it is no longer the newest | After an unanswered attempt the client can't tell whether to keep its stamp or take a new one |
| A call that only passes a barrier | It is quicker than a commit. But during an election an abandoned draft and its correction get the same number |
| An empty write for each batch | Right, but it doubles the calls |
| **Any write that was sent after the content was fixed** | Right. It was chosen |

So an import makes one empty write for each index, and a Python writer one for each call, however many batches follow. Concurrent calls share one, at most every 20 ms.
The cost falls on a lone caller that sends one small batch after another: each takes two commits where it took one.

### An import's stamp comes before its input
An import bounds its stamp by the commits in a status. A test failed once on a busy machine, and reading the code showed three ways in which that bound came after the input was read.
A correction made in between was undone with no error.

| Case | Now |
| --- | --- |
| The first status lacked a leader, so the stamp was taken after the input had been checked | The import waits for all leaders before it reads |
| PDF and Word files were read before the first status | The status comes first |
| A part of standard input was stamped when it ended, or when the part before it had been saved | A status is asked for as its first line is read. If that fails, the older bound stays |

A stamp that is too early fails aloud, with `lost`, so it is the side to err on. A line thus loses to another writer's put that came after its part began.
A stamp for each line would be exact, but would cut a fast stream into small batches. It was not built.

### Batches without a stamp
This is the first design. The bounds now come [from the voters](dating-by-voters.md).

The gateway owes such a batch the commit that was newest when it arrived. It knows a lower bound, from the barriers before then, and an upper bound, from the first barrier after.
The upper bound never makes a correction lose, and the lower never lets a draft win.

| Option | Result, on paper |
| --- | --- |
| Always the lower bound | A correction loses to a draft that another gateway acknowledged 10 ms earlier |
| Always the upper bound | A draft that waited through a pause or a cut wins |
| 503 whenever they are far apart | A busy gateway refuses a burst of new filings, which can undo nothing |
| **The upper if they are close. Otherwise the lower, unless the shards show other content put meanwhile** | It was chosen. Only a held-up batch pays, with look-ups of its own ids |

Four additions were needed:

- **Steps between commits.** The first sketch had two stamps for each commit. While an index has no leader, a draft and its correction then tie, and the draft may land first. A stamp now has 11 more bits, for the time since its commit.
- **Claims.** A draft and its correction can wait in the same gateway, and both pass the look-up before either is saved. The second now gets 503.
- **Being out of touch.** When all voters are away, one gateway may have heard of one commit more than another. Lower bounds then say nothing of the order, so such a batch gets 503.
  The first rule looked only at how long the gateway had been out of touch when the batch came. The simulation refuted it in its second round: a correction came 100 ms into an outage of 3 s, got 200, and lost. The whole gap now counts.
- **A second look.** An outage of 400 ms lost the correction in the same way. Its draft was still on its way from the other gateway during the look-up. Refusing after so short a gap would refuse every batch over a slow link,
  so the gateway looks again once the batch is saved, and answers 503 if it has lost to a put that may be earlier.

The look-ups wait for the shards to apply the newest commit, so under lag a held-up batch is answered later than in 0.3.0.
Two things that 0.3.0's leader could order are no longer ordered, both only for a draft that its writer has abandoned and that has no stamp. One is a correction that follows it by 20 to 50 ms.
The other takes two faults: the correction is held up in one gateway from a moment that can't be told from the draft's arrival at another, and the draft is then held up until the correction has been answered.

## Results
All nodes shared 3 cores of a machine that was busy with other work, so the rates are rough, and only the bytes and the refusals are firm. No writer sent a stamp.

| Load | 0.3.0 | With stamps |
| --- | --- | --- |
| 150 writers with dense batches of 5,000, two runs: batches that got 503 | 115 of 632; 133 of 496 | 0 of 455; 0 of 599 |
| The same: bytes that log nodes sent for each put | 1,040; 1,117 | 194; 194 |
| The same: puts/s | 159,000; 112,000 | 117,000; 151,000 |
| The same: the slowest batch that was saved | 5.9 s; 4.9 s | 12.3 s; 13.1 s |
| Writers 60 ms away: bytes that log nodes sent, over those written | 16.9 | 0.8 |
| The same: the gateway's CPU time | 9.2 s | 4.6 s |

So a burst is no longer refused, but these runs show no gain in its rate. Its slowest batches probably wait for the lagging shard, which a stamp would spare them.

For a minute, 24 writers each sent a draft and then its correction, while gateways and voters were paused singly and in pairs. Of 7,314 pairs, 98 had a draft that was still unanswered. No correction was lost.

## What no design can do
Take a writer that sends no stamp, and two runs.

1. It sends a draft. A proxy keeps a copy. The writer sends a correction, and then the proxy delivers the copy.
2. It sends the draft and the correction, and then decides to go back, and sends the draft again.

The cluster receives the same bytes, on the same kind of connection, at the same times. The first run should end with the correction. The second must end with the draft, because that put
was sent after the correction had been acknowledged. A cluster's state depends only on what it receives, so no cluster is right in both. Tidemark takes the second reading.
Only the writer can tell the two apart, and `stamp` is how it does.

A request that waits unnoticed before the gateway reads it is the same case. The gateway notices waits of 100 ms or more. [A lower limit](bugs/late-batches-that-still-win.md) refused sound corrections on a busy machine.
