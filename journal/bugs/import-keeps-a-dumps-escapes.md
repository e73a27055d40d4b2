# Import took a database's `\n` for a letter

## Found by
An independent test of the operator's tools.

## How it showed
A TSV from PostgreSQL's `COPY` or `mysql -B` was imported without a warning. Each line's first word gained an `n`, so searches for it missed the filing.

## Cause
A backslash had a meaning only before a quote.

## Fix
`--backslashes escape` reads the escapes, and `plain` keeps them. Without the option, a file with tabs or bars is refused if a cell has no line break and
each of its backslashes could be an escape. A `fields` cell is exempt, since JSON has the same escapes.

## Test
In `formats`: `a_databases_escapes_are_read_only_by_option`, and `a_backslash_that_no_database_wrote_needs_no_option` for the files that must still pass.

## Cost
A clean TSV with a path such as `C:\new` needs `--backslashes plain`. A dump with commas is not noticed, though the option reads it.

## What failed
Two designs were dropped. If one stray backslash showed the whole file to be plain, a script's dump that escapes only line breaks would pass.
And `--quotes none` can't stand for plain backslashes, since a dump's own quotes lead its user to that option.
