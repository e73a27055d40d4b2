# Import took a database's `\n` for a letter

## Found by
An independent test of the operator's tools.

## How it showed
A TSV from PostgreSQL's `COPY` or `mysql -B` was imported without a warning. Each line's first word gained an `n`, so searches for it missed the filing.

## Cause
A backslash had a meaning only before a quote.

## Fix
`--backslashes escape` reads the escapes while rows are split, and `plain` keeps them. Without the option, a file is refused if the two would read it differently.
JSON in a list or a `fields` cell is exempt unless it has a doubled backslash, since a dump of it would have one.

## Test
`formats::backslashes`, above all `whatever_could_be_an_escape_needs_the_option`.

## Cost
A clean file with a path such as `C:\new` needs `--backslashes plain`. So did a CSV of 49 real opinions from PDF files, for one of them.

## What failed
0.3.0 tried to tell escapes from paths and accounts by their look, in about 80 lines of rules. `Breach\nof contract` passed them, and searches missed `of`.
No rule can tell: `FIRM\nancy` is both an account and a dump's two lines, byte for byte. The rules were deleted.

Two other designs were dropped. If one stray backslash showed the whole file to be plain, a script's dump that escapes only line breaks would pass.
And `--quotes none` can't stand for plain backslashes, since a dump's own quotes lead its user to that option.

An independent test of the first fix found that it read escapes after rows were split, so `\|` cut a cell. If the last cell was empty, the extra one passed as padding, the columns shifted, and a seal by
docket missed the filing. It also lacked MySQL's `\0`.
