# Numbers in a `fields` cell were rounded

## Found by
An independent test of import and the clients.

## How it showed
The CSV cell `{"docket": 1.10}` was stored as 1.1, so `seal --where docket=1.1 --forever` sealed both dockets. Two numbers of 22 digits became one.

## Cause
JSON Lines had a reader that keeps digits, and a cell went to the plain one. Lists, `--type x=list` and Parquet's decimals each had their own idea of which numbers are names.

## Fix
One reader takes `fields` from a line or a cell, and one function says which numbers keep their spelling, for JSON and Parquet.

## Test
`formats::fields_keep_their_digits_however_a_file_holds_them` and `a_parquet_decimal_that_names_something_keeps_its_zero`.

## Cost
A key that is written twice in such a cell is refused. Filings that were rounded must be imported again.

## What failed
Making text of every JSON decimal that a double changes would have caught `0.10000000000000001`, which is how some programs write 0.1.
Doing so only past 17 digits was tried, and undone: a test of the fix showed that SQLite writes 19.99 with 20, so seals of 19.99 missed it.
A Parquet float in `docket` stays a number: it has no spelling to keep, and as a number it is in doubt for a seal of `1.10`.
