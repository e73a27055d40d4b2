# Three ordinary JSON Lines files were refused without the cause

## Found by
An independent test of reports and files.

## How it showed
`NaN` and lines that end in CR got the JSON parser's bare message. A gzip file under a plain name was told to be saved as UTF-8.

## Cause
The messages of the parser and of the UTF-8 check were passed on as they were.

## Fix
Each of the three is named, with what to do. An empty id is no longer reported as a missing column.

## Test
`formats::ordinary_files_that_are_refused_get_their_own_cause`.

## Cost
None.

## What failed
Nothing else was tried.
