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
shown. So a record binds backups only once the gateway has seen that no match is shown.

The first fix deleted each match through its revision, and an independent test of it lost public filings in two ways. The delete also hid a correction under the same revision.
And a lift that was repeated after a forced recovery claimed that the rule had stood until then. Such a lift now vouches only for the time up to which the log is whole.

## Two records that bound no backup
An independent test of the operator's tools found both. A restore showed the covered revision, and opened a receipt that the old cluster withheld.

| Case | Cause | Fix |
| --- | --- | --- |
| One more filing of the docket arrived while `seal --where … --through` ran | A match was shown, so the gateway vouched for no time | The command takes a commit time before its last list, and sends it as `swept_before` |
| The seal or the lift came by `seals import` | The cluster can't sweep by a hashed filter, so it never vouches | `restore --seals-from` leaves out a put that matches such a record if the old cluster has replaced it. It deletes nothing |

The tests are `a_seal_binds_backups_though_…` and `an_imported_seal_binds_the_backups_…`. The second fix costs a restore two passes over the keyword files, with a call for each unsealed match.
Exporting `swept_before` was weighed for it. That would leave out filings that only the second cluster had and still shows, which no writer would deliver again.

A test of the second fix found that an import bound no backup if the cluster had an earlier seal of the same filter and revision. The two share one record, which kept the earlier sweep.
Such a record now counts as unswept if its reach by time, which an import sets, includes the backup: `an_imported_seal_binds_a_backup_that_followed_…`.
Going by `ended` alone would let an inherited seal, from a clock that was ahead, leave out public revisions.
The same hole was left for a bare `withhold`, or a `--through` seal that is cut short, which the next test showed. Those count by their commit: `an_unfinished_seal_binds_a_backup_that_followed_…`.

## Still open
A record that the old cluster imports while a restore runs does not take back a put. That step deletes, and such a record is too weak a ground for it. Its test is in `backup::meanwhile`.
Each of these has one in `backup::two_clusters`:

- An import can't search by a hashed filter, so it binds receipts only, and not a hold on the new cluster. Shards would have to test every kept revision's fields.
- A covered revision that writers deliver to the new cluster is shown until its replacement arrives, and a receipt keeps it. A past seal does not say which filings
  it met, and one that arrived after it is public, so testing the arrivals would seal those.

No fix of either can be right for every input. Take a filing whose first revision is in the docket and whose second is not. It may have been filed and moved
before the seal, or after it. The old cluster has no delete in either case, so the exports are the same, and so are the puts that the new cluster gets.
Its first revision must be hidden in one case, and shown in the other. Three ways round that were worked through on paper:

| Idea | Why not |
| --- | --- |
| A [placeholder](rule-seals-what-a-correction-uses.md) for each covered put | It has no content, so a public filing that stays in the docket would be lost. One with content would hide such filings until an admin ends the replay |
| Export the public filings that match | Those that arrive after the export are public too, and so are the ones that have since been edited |
| Seal the held revisions that the new cluster got before the seal's time | It compares two clusters' clocks for a delete that can't be undone, and covers nothing that was delivered later |

A fix needs each put's time at its source, which writers do not send.
