# The leader's check of held-up batches had holes that the gateway's had not

[Stamps](../stamps.md) replaced this fix in 0.4.0.

## Found by
An independent test of [the fix for cut gateways](cut-gateway-undoes-correction.md), which had replaced the gateway's check of late bodies.

## How it showed
A draft whose body was held up got 200, and destroyed an acknowledged correction, in three ways. A fourth find was of memory.

| Case | Cause | Fix |
|-|-|-|
| The draft matched a seal rule, and sealed the correction for ever | It became a delete before its hashes were taken | The hashes are of the puts as sent, and such a batch is joined with no other |
| The correction had `only_if_newer` | The leader did not note such puts | It notes them with a content that matches none, since they may have won or lost |
| The log restarted with its clocks stepped | The look at the log began at a commit reckoned from the draft's age, inside the skipped numbers | It begins at the last commit that the gateway knew of |
| 200 held-up batches took 12 GB on the gateway after an election | Each read a bulk load back from the log, all at once | A gateway reads four commits of an index at once, in all |

## Cause
A check that compared commits was replaced by one that rests on clocks and on a leader's memory, without a list of what the first had covered.

## Fix
Besides those above, the gateway's check is back, with its old thresholds. It refuses whatever it refused before, unless the log shows that
every put of those revisions since the head had the same content. That also covers a fifth case: a correction whose head came before the draft's.

## Test
In the log's `overtaking.rs`, one for each row. In `late_calls.rs`, `a_held_up_batch_that_matches_a_rule_seals_no_correction` and
`a_held_up_body_undoes_nothing_saved_since_its_head_whichever_head_came_first`.

## Cost
A late body costs a barrier and a look at the log again. More safe batches get 503: a late body without a session just after a put of its revision through another
gateway, a batch that races with an `only_if_newer` put, and one that meets an election on a gateway which has yet to learn of a recent commit.

## What failed
On paper, noting a yielding put's own content: one that lost would hide the correction before it.

Dropping the look at the log after an election was considered. Every batch without `land_within` that met an election would then get 503.

The same test found that [a connection's wait](waiting-connection-undoes-correction.md) was not counted.

## What a second test found

- A draft with `only_if_newer` that matched a rule became a delete, which does not yield, and sealed the correction. It is now dropped if that revision is held.
- Once the correction had a later revision, the shards vouched that nothing had been put at the draft's, and its delete took a cited revision. They now vouch only if no revision as high has come.
- A batch with `land_within` was [not compared at all](held-up-draft-with-land-within.md).

The test of the first two is `a_draft_that_matches_a_rule_seals_no_correction_that_it_yields_to_or_that_was_edited_since`.
