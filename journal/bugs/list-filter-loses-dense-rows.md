# A filter on a list or a sparse field lost most dense matches

## Found by

An independent test of search, which compared answers with brute force.

## How it showed

With 150,000 filings and a filter such as `{"judges": "j1"}`, an `exact` search returned 30% of the best hundred. One search had a
`total` of 73 and 16 hits. A held search gave other hits after a restart. Without `exact`, recall fell from 0.973 to 0.909. It took a
trained codebook, over 4,096 matches, and a field that is stored by term: a list, or one that under an eighth of the filings have.

## Cause

A dense row may have an entry in a second cell, so the copy of the fields in dense order takes its keyword row twice.
`FieldsSegment::rearrange` allowed each row once. Columns happened to work. For a field stored by term it kept one new row for each
old one, so the values went to the second entry alone, and exact scans read only first entries. A store with no copy yet answered rightly,
which is why a restart changed the hits.

## Fix

`rearrange` takes a row any number of times. The copies are only in memory, so no stored data was wrong.

## Test

`layouts.rs` in the store's tests takes a narrow column, a wide one, a list, a sparse field and a column with a few lists through a
trained store of 18,000 filings: usual, exact and zero-vector searches and counts, after edits, later seals and a restart. It compares them with
the filter's definition and with a store that makes no copies. The last three layouts failed before the fix, one with 166 of 849 matches.
The fields' property test now takes rows twice as well.

## Cost

Eight bytes more for each row while a field that is stored by term is merged or copied.

## What failed

Nothing in the fix. The test that compared copies with look-ups had missed the bug because it had one column and no codebook, and so no second entries.
