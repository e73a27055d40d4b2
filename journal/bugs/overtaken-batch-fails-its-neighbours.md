# An overtaken batch failed its neighbours while the leader was slow

[Stamps](../stamps.md) replaced this design in 0.4.0, which also ended the two refusals that remained.

## Found by
A test of [batches that waited](waiting-connection-undoes-correction.md), with twelve clusters on four cores.

## How it showed
In 2 of 24 runs, a draft and its correction both got 503 for a later request's content, though nothing was saved for their id.

## Cause
A gateway joins batches, and the leader turns the whole submission away if one put was overtaken. The gateway then sends each batch alone, unless the submission
is in doubt. It is in doubt if the leader took over 200 ms, and a copy that was sent another way has not been answered.

## Fix
The gateway ends the doubt. The sequencer carries out only the first order with a given id and expiry, and gives its outcome to the others. So the gateway sends
an order with that id which is always rejected: the release of a hold with an empty id. If the answer is a rejection, no copy can land any more, and each batch is
sent alone. If it is a commit, a copy had landed, and all get that commit. No message or stored format changes.

## Test
`an_overtaken_batch_with_an_unanswered_copy_is_left_in_no_doubt` in the log's `overtaking.rs`. `limits::of_two_batches_…` again takes no pair of 503s.
On real processes with a silent log node, 18 of 19 neighbours were refused in every round, and now none is.

## Cost
Such a submission waits for one more commit. If the log decides nothing until the deadline, or the order has expired, all its batches still get 503.

## What remains
An independent test of the fix found no lost correction in 10,214 pairs, and two needless refusals that are older than it. Each has a script that is expected to fail. No fix was tried, since both are safe to retry and
every earlier change here had brought a new fault.

| Script | How it shows | Cause, from the code | Idea |
| --- | --- | --- | --- |
| `overtaken_waiters_starve_neighbours` | Of 600 batches that waited 30 s, half are overtaken, and the leader restarts. About 47 of the other 300 get 503; it was 299 before the fix | Each overtaken batch reads the same 1,000 commits while it holds one of the 256 places for orders | Give up the place during the read |
| `correction_refused_at_new_leader` | A correction within 30 ms of its draft's answer, through another gateway, gets 503 if the leader dies then. 0.2.0 takes it | A new leader has no arrival times, so every put after the last commit that the gateway knew of counts as later | None that can't lose a correction. The message now says "may have" |

## What failed
Sending every batch that waited alone. After a stall of 150 ms, 9,000 small writers then waited for seconds, and thousands got 503.
On paper, sending each alone despite the doubt. If the copy did land, a batch would be in two commits, and its answer would name only the second.
