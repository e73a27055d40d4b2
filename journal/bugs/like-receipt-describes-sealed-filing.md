# A receipt of `like` or `cites` described a sealed filing

## Found by
A tester, a model, on e40569fe.

## How it showed
After the filing was sealed, such receipts still gave its id, and marked its rarest words and its citation in other filings.

## Cause
The filing that a search began from was tested only for a reader behind another wall.

## Fix
A receipt keeps that filing's revisions and stamp, and it is judged like a hit for every reader. If it would be left out, so are its id and all the hits.

## Test
`walls::receipts::a_receipt_of_a_search_that_began_from_a_sealed_filing_does_not_tell_of_it`, in the tests of a cluster.

## Cost
An older receipt lacks the revision. It is withheld once any revision of that filing is sealed, [unless the revision can be told](old-like-receipt-loses-its-hits.md).
