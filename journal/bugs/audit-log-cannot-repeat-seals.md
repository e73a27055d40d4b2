# The audit log was not enough to repeat some lost seals

## Found by
An independent test of the operator's tools.

## How it showed
An imported seal is logged as `key:…`. `tidemark seal` took that for an id and reported success, and the filing was shown. Of a `seal --where … --through`, the log had
only a hash of the filter.

## Cause
The runbook took every entry for an id or a filter.

## Fix
`tidemark seal` also seals the key that such a name spells. The audit log has each past seal as an export does, which `POST /v1/seals` takes.

## Test
`receipts::the_audit_log_is_enough_to_repeat_an_imported_seal_and_one_by_filter`.

## Cost
Sealing an id that is `key:` and 32 hex digits ends in an error without an admin's key, though the id is sealed. The audit log has a filter's hashed values, and its ranges in clear.

## What failed
Logging the filter itself was ruled out, since an erasure leaves the audit log alone.
