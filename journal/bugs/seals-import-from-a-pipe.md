# `seals import` from a pipe imported nothing, and reported success

## Found by
An independent test of the operator's tools.

## How it showed
`tidemark seals import /dev/stdin` printed the file's totals and exited with 0. The cluster had no seal and no rule, in 3 runs of 3.

## Cause
The path was opened once to check it and again to import it. The second read of a pipe is empty, and nothing checked that one.

## Fix
The input is read once. Its entries go to a temporary file without a name as they are checked, and are imported from there.
That also covers a file that changes during the import.

## Test
`seal_rules::seals_are_imported_from_a_pipe`.

## Cost
Room for one copy of the file in `TMPDIR`.

## What failed
Nothing else was tried.
