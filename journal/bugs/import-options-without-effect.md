# `--id-prefix` did nothing to rows, and other options of import fell short

## Found by
An independent test of import and the clients.

## How it showed
Two matters' CSV files, each with its own `--id-prefix`, overwrote each other's rows. The same test gave these leads, which all proved real:
ids such as `NULL` or `1.23457E+15` merged rows; `--null` missed `0.00` and the items of lists; `--type x=list` let a JSON array's `4/2/2019` through;
`%Q` dropped a time's zone; a folder of Parquet parts "holds no filings"; `--where 'filed>=20100101'` found nothing and did not say why.

## Cause
Only the reader of text files looked at the prefix. `--null` was compared with a number after it had lost its spelling, and the two kinds of list had separate code.

## Fix
An option for a format that the input lacks is refused, as is an id that stands for no value or was rounded. Both kinds of list share one check of their items.
A zone's name becomes its offset. The last two get a message with the cause.

## Test
`formats::an_option_for_another_format_is_refused` and the five tests after it; `filter::tests::a_day_without_hyphens_gets_advice`.

## Cost
A command that gave such an option must drop it.

## What failed
Applying the prefix to rows would silently change the ids of an existing job, and so take its filings out from under their seals.
