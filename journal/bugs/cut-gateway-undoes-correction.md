# A batch that a cut held between a gateway and the log undid a correction

[Stamps](../stamps.md) replaced this fix in 0.4.0.

## Found by
An independent check of a record of clients' requests.

## How it showed
A gateway was cut from the log for half a second. A plain HTTP client gave up, sent its batch through another gateway, and corrected the
filing at the same revision. When the cut healed, the old text came back.

## Cause
An order could land in any of 1,500 commits, and nothing compared it with what had landed since its request came.

## Fix
An order carries two hashes for each put: of its key and revision, and of its content. It also says when its request's head came, on the
leader's monotonic clock, which every reply reads out. The leader remembers the hashes of its recent puts, and turns an order away if a
later request has put other content at one of its revisions. The writer gets 503.

- Every error in dating makes an order seem older, or the one that overtook it newer. An order that is turned away is sent again if the reply dates it better.
- A new leader knows no earlier puts, so the gateway reads those commits from the log. The leader's first tick takes no such order, since the old leader's last may yet commit.
- The request's age is also taken from the wall clock, because a suspended machine's monotonic clock stands still.
- Batches that a gateway had joined are sent again singly, so that one fails no neighbour.

The gateway's own check of slow bodies was dropped for this, which [was a mistake](held-up-draft-regressions.md).

## Test
`overtaking.rs` in the log's tests cuts at each millisecond of a write, with and without an election. `recent_puts::tests` has the rule.
The script that showed it now ends with the correction.

## Cost
The protocol's number; nothing stored changes. About 20 bytes a put on the way to the leader, and up to about 35 MB on it for each index. Writes that span an election read a
few commits back. Some safe batches get 503:

- Writers that race with different content at one revision: 2% of eight writers' batches, on an overloaded machine.
- A correction without a session that meets an election just after the put that it corrects, through another gateway: 2 of 5,151 while log nodes were killed in turn.
- A held-up batch, if the commits to be checked have been trimmed.

Requests that come within 20 ms of each other, and land within 100 ms, are not told apart: healthy ones change places that often.

## What failed
All on paper. A deadline set by the gateway covers only cuts that outlast it, and a writer may give up at any moment. Comparing commits alone would refuse a
correction whose gateway had not yet heard of the put that it corrects. Keeping the hashes in the replicated state would have changed its format, and put them in every snapshot.
