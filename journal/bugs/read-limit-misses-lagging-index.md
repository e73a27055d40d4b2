# A read's limit missed a filing that a lagging index had saved

## Found by
An independent test of the promises under load.

## How it showed
The shards applied keyword commits 8 s late. Keyword acknowledged a filing that dense lacked. Dense reads with a limit of 1 s were answered for
7.7 s, and then refused as 8.4 s stale.

## Cause
A stage's missing documents come from the other indexes' pinned commits. A search bounds the age of all three, but a read bounded only its own.

## Fix
The staleness of a read also counts the age of the other two pinned commits. Their watermarks and missing documents don't count, since they hide nothing that this index lacks.

## Test
`staleness::a_read_is_as_stale_as_the_filing_that_a_lagging_index_has_saved_and_its_own_lacks`.

## Cost
A read with a limit is refused while another index lags, or has no leader, for longer than the limit, even if nothing is missing. Reads without one are unchanged.

## What failed
On paper, refusing only if the lagging index has saved a put. The gateway would have to read the log for each such read.
