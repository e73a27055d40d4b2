# A seal by filter that left no rule did not bind another cluster

## Found by
An independent test of the operator's tools.

## How it showed
A filing's first revision had expired when `seal --where … --through` ran, or a rule that was later lifted. A restore of an earlier backup
showed that revision. After `seals export` and `import`, a receipt showed it.

## Cause
Such a seal is kept only as a record for receipts. The restore copied the records without testing its puts, and the export left them out.

## Fix
A restore tests its keyword puts against the records that are later than the backup, and seals each match through its revision.
The export has the records, as version 2 of its file.

## Test
`backup::past_seals`.

## Cost
A restore reads the keyword files once more if there is such a record. `POST /v1/receipts/withhold` lists the filter, so it waits for the keyword
index. As under a rule, a revision that was corrected without a new number is sealed with the backup's copy.

## What failed
The record's end time alone is not enough: `withhold` can be called with no deletes, and a restore would then seal filings that are
shown. So a record binds backups only once the gateway has seen that no match is shown. A match that arrives while the command
asks for confirmation prevents that. An import can't search by a hashed filter, so it binds receipts only, and not a hold on the new cluster.
