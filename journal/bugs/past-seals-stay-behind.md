# A seal by filter that left no rule did not bind another cluster

## Found by
An independent test of the operator's tools.

## How it showed
A filing's first revision had expired when `seal --where … --through` ran, or a rule that was later lifted. A restore of an earlier backup
showed that revision. After `seals export` and `import`, a receipt showed it.

## Cause
Such a seal is kept only as a record for receipts. The restore copied the records without testing its puts, and the export left them out.

## Fix
A restore tests its keyword puts against the records that are later than the backup, and leaves each match out.
The export has the records, as version 2 of its file.

## Test
`backup::past_seals`.

## Cost
A restore reads the keyword files once more if there is such a record. `POST /v1/receipts/withhold` lists the filter, so it waits for the keyword
index. A filing that is left out counts as missing until it is delivered again, and a writer that goes back before the backup shows it until its replacement arrives.

## What failed
The record's end time alone is not enough: `withhold` can be called with no deletes, and a restore would then seal filings that are
shown. So a record binds backups only once the gateway has seen that no match is shown. A match that arrives while the command
asks for confirmation prevents that.

The first fix deleted each match through its revision, and an independent test of it lost public filings in two ways. The delete also hid a correction under the same revision.
And a lift that was repeated after a forced recovery claimed that the rule had stood until then. Such a lift now vouches only for the time up to which the log is whole.

## Still open
Each has a test in `backup::known_issues`.

- An import can't search by a hashed filter, so it binds receipts only, and not a hold on the new cluster. Shards would have to test every kept revision's fields.
- A covered revision that writers deliver to the new cluster is shown until its replacement arrives, and a receipt keeps it. A past seal does not say which filings
  it met, and one that arrived after it is public, so testing the arrivals would seal those.
