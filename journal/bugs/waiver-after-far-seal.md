# A waiver granted after a seal covers later revisions

## Found by
An independent test of [the fix to waivers and seals](earlier-seal-ends-waiver.md).

## How it showed
A filing had revision 1 before a time T and 68 edits after it, none of which reached the token index. Revision 1 was sealed, and then a waiver was granted through T.
It covered the filing, though every unsealed revision came after T. Staleness was 141 ms in place of about 24 s, so a search with a limit of 2 s was answered.
With 18 edits the search is refused.

## Cause
Past 32 revisions, arrivals are joined, which makes `since` too early. `is_waived` asks for an exact time only if the filing was sealed further after the waiver. Otherwise it trusts `since`.

## Fix
A version now says whether any of its arrivals may have been joined. If so, and the seal may cut into one, the waiver must reach the next
arrival, whose time is no earlier than the true one. The same rule serves whether the seal or the waiver came first.

## Test
`a_waiver_that_follows_a_seal_covers_no_revision_from_after_its_time`, and `a_version_from_an_old_file_is_dated_between_its_first_time_and_its_own`.

## Cost
A bit of each edited row, in version 4 of segments. It is clear in older files, where it claims nothing. So a filing that an earlier version
edited, and that is partly sealed, leaves its waiver at the upgrade if it was edited after `through`. A new waiver covers it.

## What failed
Both on paper. Distrusting every first arrival after a seal needs no mark, but would end the waiver of any redacted filing at its next edit. Judging by the
number of arrivals misses the rows of 0.2.0, which look like any filing with one edit.
