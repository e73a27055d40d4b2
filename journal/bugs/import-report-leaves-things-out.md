# Import's check and closing report left things out

## Found by
An independent test of the clients.

## How it showed
A put whose revision another index had sealed was reported as taken. With two gateways, 3 of 33 reports missed an index that
lacked the filing. A vector of length 1e20 passed the check, and stopped the import after 24,000 filings.

## Cause
`superseded` looked only at the written index's deletes, and import took the largest of three counts. The report asked what is
missing without a session. The check tested a vector's dimensions, and not its length.

## Fix
`superseded` is judged in a view, with the seals of all indexes, and import counts the filings that lost anywhere. The report
sends its session. The check calls the function that the gateway does.

## Test
In `imports`: `filings_that_any_index_has_sealed_are_reported_as_not_taken`, `the_closing_report_asks_with_the_imports_session`
and `a_vector_that_is_too_long_is_found_before_anything_is_written`.

## Cost
A write that waits to be searchable now passes the seal barrier, as a search does.

## What failed
Nothing else was tried.
