# The log of reads had no trace of a large docket's number

## Found by
The model that logged rare values' filings. It was listed as a limit.

## How it showed
A facet or a warning quoted the number of a docket with over ten filings, and no line of the log told of it.

## Cause
Such a value was left out, since listing its filings would let one search of courts log every id in the cluster.

## Fix
The value is logged in place of its filings, as 16 digits of the SHA-256 of `FIELD=VALUE`, with the caller and the commits. So every value that is quoted leaves a record, which grows with the answer and not with the corpus. Whoever asks who learnt of a filing searches for its id and for its values.

## Test
`walls::reads::the_log_has_the_few_filings_behind_a_value_that_a_facet_or_a_warning_quotes`. It was seen to fail without the fix.

## Cost
Only under `--audit-reads`: a hash and 19 bytes of log for each common value, and a wait for the log if no rare value had one. Like a lifted rule's, such a hash confirms a value that is guessed.
