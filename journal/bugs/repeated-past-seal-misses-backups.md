# A seal by filter that was repeated from the audit log bound no backup

## Found by
An independent test of the fixes to receipts.

## How it showed
A forced recovery lost a `seal --where … --through`, and the audit log's text was sent to `POST /v1/seals`. A restore of an earlier backup showed a covered revision.

## Cause
The text was that of an export, which leaves out `swept_before`. A restore heeds only the past seals that have it.

## Fix
`withhold` looks for a match first, and saves and logs one seal. The audit log's text ends with `swept_before`, which an import keeps. Exports are unchanged.

## Test
`backup::past_seals::a_seal_by_filter_that_is_repeated_from_the_audit_log_binds_backups`.

## Cost
The time is that of the cluster that made the seal. If it is repeated in a restored cluster whose clock is behind, a restore of that one's first backups leaves out
the filings that match, until they are delivered again.

## What failed
Heeding every imported seal would leave out public filings whose filter was only withheld from receipts.
