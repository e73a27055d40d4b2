# A sound Parquet file was refused as damaged

## Found by
An independent test of import and the clients.

## How it showed
"The file is damaged: Unexpected end of column data", for a file that Pyarrow wrote with small pages of version 2.

## Cause
Pyarrow writes a page with no values when a list is longer than its batch. The library's row reader takes such a page for the end of the column.

## Fix
Import hides those pages from the reader. The counts of the others are checked as before.

## Test
`formats::an_empty_parquet_page_is_no_damage`.

## Cost
None.

## What failed
The first guess was import's own check of counts. Files of many rows did not show it; random files of one row did.
