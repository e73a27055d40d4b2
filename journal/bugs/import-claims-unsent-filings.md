# A stopped import said that filings were saved which it had never sent

## Found by
An independent test of the clients.

## How it showed
The second of two files was moved away during the import. The message said that all before it was saved, while the last 1,900
filings of the first file were in no index, and the bookmark was gone. It showed in 4 runs of 4.

## Cause
The reader returned its error with the group that it was filling unsent. A text that could not be encoded dropped its group
likewise. The bookmark was removed before the reader's outcome was looked at.

## Fix
Every filing before the faulty one is sent first, in both cases. The bookmark is removed only after a whole run.

## Test
`imports::an_import_that_loses_a_file_has_saved_all_before_it_and_resumes`.

## Cost
None.

## What failed
Nothing else was tried.
