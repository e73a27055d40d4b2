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
None has been tried yet. The idea is to ask for the exact time whenever a seal may have cut into joined arrivals, whichever came first.
It must not keep a new waiver from covering a filing that was edited often.

## Test
`waiver_after_far_seal.py`, which is expected to fail.
