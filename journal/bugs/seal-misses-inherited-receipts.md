# A restored cluster's seals missed receipts from a faster clock

## Found by
An independent test of recorded histories under wrong clocks.

## How it showed
After a restore onto a clock that was an hour behind the old one, `seal --where` and a lift left an old receipt showing a revision that matched.

## Cause
A past seal bound the receipts up to its commit time, which compared two clusters' clocks. So did a later restore, with an inherited seal's `swept_before`.

## Fix
A past seal has the keyword commit's number as clients see it, and binds by that. Receipts have always had that number, and a restore raises it above the old
cluster's. The start of a restore renumbers the seals that were made before it. An inherited seal counts as earlier than every backup of the new cluster.

## Test
`commit_times::a_seal_binds_every_inherited_receipt_and_no_later_one_though_the_old_clocks_were_ahead`, and `seals::tests` for the older form.

## Cost
The log's files and backups are in format 4. A lift or a `withhold` passes one or two more barriers.

Times of two clusters [still meet](times-of-two-clusters.md) in imported and older past seals.

## What failed
Starting the new cluster's commit times above the old one's would order everything. But a cluster that had followed a jump of a year would pass it on to every
restore, with a year of overstated staleness.
