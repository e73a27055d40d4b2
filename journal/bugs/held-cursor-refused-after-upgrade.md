# An upgrade ended the cursors of held searches

## Found by
An independent test of the fourth rules for words, before their release.

## How it showed
After the upgrade from 0.2.0, every cursor of a held search with text got 400.

## Cause
A cursor's checksum covers the parsed query, which had gained two fields.

## Fix
A gateway that can't read a cursor tries the query in 0.2.0's form (`earlier.rs`). That leaves out what only newer filings have, which that cursor's commits
can't hold. A query that is read differently now still gets 400, since a cursor is an offset. So does the cursor of a sorted search:
it holds a sort key, and those have changed, so it would skip or repeat hits.

## Test
`plan.rs` has cursors that 0.2.0 wrote.

## Cost
The query is parsed twice for such a cursor, or for a damaged one.

## What failed
Leaving out only the new fields would not have done: `42 U.S.C. § 1983` also gained terms for ranges.
