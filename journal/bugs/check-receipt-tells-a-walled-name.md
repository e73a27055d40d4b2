# A colleague's check told of a walled filing's name

## Found by
A tester, a model. The model that fixed it found two more ways by reading.

## How it showed
A draft cited `Doe v. Southern Mills` at the citation of a walled `Doe v. Northern Mills`. A walled reader of its receipt saw no withheld finding, where an unknown citation gives one.
A walled filing also showed as the first half of a parallel citation, and by answering for a name that had no citation.

## Cause
The receipt took out what it knew to be the hidden filing's. But a filing also shapes the findings around its own, and a doubtful name makes no finding at all.

## Fix
For a reader behind another wall, the receipt keeps only what the shown filings said. It reads the draft again, and makes the rest as a cluster with no filings would. So no new kind of finding can leak by being forgotten.

## Test
`walls::receipts::a_colleagues_check_does_not_tell_what_a_walled_filing_made_of_the_rest_of_the_draft`. It was seen to fail without the fix.

## Cost
Such a reader's opening reads the draft once more. If any citation is withheld, every name without a citation is listed as unchecked, even one of a case that is shown.
A citation that both a walled and an open filing have is withheld if the check chose the walled one, which tells as much as a withheld hit of a search does.
