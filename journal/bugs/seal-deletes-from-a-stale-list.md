# A seal by filter deleted from the list that it had made before its question

## Found by
An independent test of the operator's tools. 0.2.0 has it too.

## How it showed
A filing left the docket while `seal --where` waited for an answer. `--forever` deleted it for ever if it was redacted, or if the answer came after the retention.
`--through 5` always hid its public revisions up to 5.

## Cause
The list that was shown was also the list of deletes. A sweep replaced only the entries that it found again, and `--through` never looked again.

## Fix
The first list is only shown. `--through` lists again after the answer. With `--forever`, a filing that the sweep does not return is deleted in the other indexes only as far as
the keyword index has deleted it already. That also covers a page whose answer was lost.

A `--through` seal that matches nothing said "nothing was sealed", though it had bound the receipts for good. It now says so.

A further test found that the first list still decided two messages. `--through` exited with 0 if every match had gone, and `--forever` could both seal a filing and say that none matched.
Both now go by the last list, and the question says that later matches are sealed too.

## Test
`seal_meanwhile`, where a proxy holds up the command's next request in place of the question.

## Cost
`--through` lists twice. It also seals a match that arrived during the question, as `--forever` always did. A filing can still be edited in the moment between the last list and its delete.
