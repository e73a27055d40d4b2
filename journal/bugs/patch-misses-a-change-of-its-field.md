# A patch replaced a change that had an older stamp, or was set back

## Found by
A tester, a model, on e40569fe.

## How it showed
A correction with stamp 10 landed in commit 12, and a patch that began at 11 replaced it with a plain 200. So did one whose field a clerk had changed and set back.
A patch also failed when an answer was lost and another writer had changed only another field. One that followed a delete in its batch got 200 and did nothing.

## Cause
The gateway took a row for untouched if its stamp was low, and otherwise compared only its first and last versions. So the clients could not safely take a new stamp after an unanswered attempt.

## Fix
The gateway compares the row's versions at the patch's first commit and now, on first attempts too. Where they differ it halves the span until it has every version between, which needs no new message.
From level 8 on, the shards also give the commit in which a row was born. That still tells once the first commit has expired.
The clients now always take a new stamp. A patch after its revision's delete is refused.

## Test
`patches::a_patch_sees_a_change_of_its_field_that_has_an_older_stamp_or_was_set_back`. `no_field_goes_back_while_nodes_fail` no longer lets a patch fail.

## Cost
At level 7, each batch of patches makes one more look-up. Each write of its filings since it began adds up to a dozen, which filings share and which run eight at a time.
