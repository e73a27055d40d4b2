# One flipped bit in a Parquet file dropped rows, or aborted import

## Found by
An independent test of the code's assumptions.

## How it showed
With a row group's count changed from 100 to 36, import took 136 of 200 filings and exited with 0. Of 3,368 flips in the footer
and a page's header, 44 ended in an abort that named no file.

## Cause
Checksums cover neither the footer nor page headers. The row reader stops at a group's stated count, and asserts things that a
damaged file breaks.

## Fix
Before any row is read, the file's count, its groups', its columns' and their pages' must agree. A panic inside the Parquet reader
is reported as damage to that file, with exit 1.

## Test
`formats::a_parquet_count_that_is_too_low_drops_nothing` and `imports::no_flipped_bit_in_a_parquet_page_header_crashes_import`.

## Cost
Each pass reads the pages' headers once more. A flip that turns a column's name or type into another valid one is still taken.

## What failed
Catching the panic is not possible, since release builds abort. The panic hook runs first, so the report is made there.
