# One answer's total and hits came from two views

## Found by
A model that checked its record of clients' requests against the promises.

## How it showed
Under a hold, while corrections got their own vectors, 47 of 295 answers counted filings that their `deletes_through` showed to be sealed.

## Cause
A ranked search with counts asked for its view twice. Each asking saves the vector marks that are due, and so can move the seals on.

## Fix
The hits are gathered in the view of the counts.

## Test
`tests/bugs/fixed/total_and_hits_use_two_views.py`.

## Cost
None. Such a search makes one round fewer.
