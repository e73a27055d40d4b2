# Three ways in which a late batch still wins

[Stamps](../stamps.md) closed all three in 0.4.0, for a batch that has one. This page describes 0.3.0.

In each, the draft's call has not been answered when the correction is sent, and both have one revision. A higher revision rules out all three.

## Found by
A reading of api.md, which named them, against the known issues, which did not.

## A wait of under 100 ms
A request that lay unread for less is dated from its reading. A gateway was stopped for under 80 ms, and a correction went through another 30 ms after the draft.
The draft replaced it 33 times of 33.

The attempt lowered `LEAST_WAIT` to 20 ms, the gap below which requests count as simultaneous. The limit is there because a busy machine delays the probe, and the gateway
can't tell that from a request that lay unread. So sound corrections are then dated from before their own acknowledged drafts.

| On a busy machine | 100 ms | 20 ms |
|-|-|-|
| Drafts that won after such a pause | 33 of 33 | 0 of 38 |
| 503s for 16 writers that correct their own puts in turn | 2 of 12,977 | 7 of 11,707 |
| 503s for a correction whose body takes 40 ms, just after its acknowledged draft, beside four busy loops on one core | 0 of 375 | 10 of 375 |

It closes the gap, but the last row brings back the refusals that `a_slow_body_may_correct_a_put_that_was_acknowledged_just_before_its_head` forbids, so it was not kept.
With 18 clusters on four crowded cores, that test failed 36 runs of 36, and 19 of 36 even at 100 ms.

Not tried: giving a short wait its earlier time, but the commits known at its reading. That would spare those corrections. It would miss a correction that the gateway had heard of by then.

The test is `a_request_that_lay_unread_for_60_ms_is_dated_from_before_that` in `dating.rs`.

## A kept copy within its `land_within`
Take two runs. In both, writer A takes a session, and writer B then puts a correction.

1. A sent its draft before B's put, and a proxy kept the whole of it until after.
2. A sends its batch after B's put, and means to replace it.

The cluster gets the same bytes at the same times. The second must end with A's text, since the later of two equal revisions wins, and a session says only what its
writer has seen at least. So the first ends with it too. Refusing other content that was put after the session would fail the second run, and every client whose
batches overlap. It would be a conditional write, which the API does not have.

The test is `late_calls::a_kept_copy_that_is_within_its_last_commit_undoes_no_correction`.

## A running client's second copy
Take two runs in which a client's batch gets no answer, and it then finds another writer's text at that revision.

1. Its batch was saved, and the other writer corrected it.
2. The other writer's text came first, and the batch, which corrects it, was lost.

The client sees the same in both. It must send again in the second, or it drops a correction. Stopping with an error leaves the same choice to its caller, and ends the
promise to ride out faults. A 503 for an overtaken batch settles nothing either, since a correction that lay unread can get it for the draft that it corrects.
Only the writers know which text is newer, and the revision is how they say it.

The test is `late_calls::a_client_that_sends_its_batch_again_undoes_no_correction`.
