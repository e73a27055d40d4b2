# A Parquet time with a zone moved to another day

## Found by
Two independent tests, of reports and of the code's assumptions.

## How it showed
21:30 on 2019-12-31 in New York was stored as `2020-01-01T02:30:00Z`. A filter for its day missed it, and so did a seal of
everything through 2019.

## Cause
Parquet's own type says only that a time is in UTC. The zone is in the copy of Arrow's schema in the footer, which was not read.

## Fix
Import reads that schema, and writes each time with its zone's offset, in lists, maps and structs too. A zone that the machine
does not know is refused. Times are now computed on the calendar, so `9999-12-31` is taken.

## Test
`formats::a_parquet_time_keeps_the_day_of_its_zone`.

## Cost
The crate `arrow-ipc` and what it brings. A file that records no zone, as those of Spark and DuckDB don't, still gives UTC:
nothing in it says more.

## What failed
Nothing else was tried.

An independent test of the fix found that New York's midnights before 1883 fell on the day before. The zone's offset was then -4:56:02, and pandas rounds it to the minute.
Offsets are now rounded up to a minute, which keeps the instant, and the day for both kinds of writer.
