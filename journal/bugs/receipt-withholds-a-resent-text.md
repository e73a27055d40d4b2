# After a restore, a receipt withheld a released text that had been sent again

## Found by
The outside check's author, a model. It was listed as needing a digest in each receipt.

## How it showed
A writer sent one text three times, and a receipt cited the second. A rule withheld the filing, and an admin released it. After a forced recovery or a restore, the receipt withheld it again.

## Cause
A receipt knows its text by a stamp, and the row by the stamps of its first and last put. Between those, another history may have had another text, so only the two ends counted. A restore also lost the first.

## Fix
No digest is needed.

- A receipt whose commit led to this cluster's is of this history, so any stamp between the two will do.
- A receipt also keeps the first stamp of a text that was sent again. Two rows with one first put have one text, in any history.
- From level 8 on, [a backup keeps that stamp](restore-forgets-corrections.md).

## Test
`backup::receipts::after_a_restore_a_receipt_knows_a_released_text_that_was_sent_again_from_another_draft`, and `lagging_receipts::a_released_hit_whose_text_was_sent_again_is_shown_after_a_recovery`. Both were seen to fail without the fix.

## Cost
About 25 bytes in a receipt for each hit that was sent again. A hit is still withheld if its text first came after the backup or the last surviving commit, and a writer brought it back: nothing then links the two puts. `--public --whole` shows it.
