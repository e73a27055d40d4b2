# An old bookmark made import skip filings that had been replaced or lost

## Found by
An independent test of the clients, and one of the known leads.

## How it showed
An export was imported in part, another over it, and the first again: 18,000 of 60,000 filings kept the wrong text. After a forced
recovery, a resumed import left out the 2,000 filings that the recovery had lost. Both exited with 0.

## Cause
The bookmark says what was saved once, and was taken to say what the cluster holds now.

## Fix
It is only an upper bound. Import reads the bookmarked filings back from each index, and resumes at the first that differs, unless
a later row of the input replaces that one anyway. Those that lost to a seal or a higher revision are counted in the closing
report.

## Test
`imports::an_import_resumes_at_the_first_filing_that_has_changed_since_it_stopped`.

## Cost
Resuming reads the input once more, and reads back what it skips. A key without the role `search` starts from the first filing.
Vectors that import made itself are checked by revision alone, since making them again is what resuming is meant to save.

## What failed
Two cheaper ideas were dropped on paper. Ending a bookmark when this machine runs another import misses every other writer.
Reading back only the last batch misses a replaced filing before it.
