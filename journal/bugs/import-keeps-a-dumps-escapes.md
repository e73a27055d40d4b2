# Import took a database's `\n` for a letter

## Found by
An independent test of the operator's tools.

## How it showed
A TSV from PostgreSQL's `COPY` or `mysql -B` was imported without a warning. Each line's first word gained an `n`, so searches for it missed the filing.

## Cause
A backslash had a meaning only before a quote.

## Fix
`--backslashes escape` reads the escapes while rows are split, and `plain` keeps them. Without the option, a file is refused if it shows one of the signs
that [the manual](../../docs/import.md#backslashes-in-csv) lists. A `fields` cell is exempt, since JSON has the same escapes.

## Test
In `formats`: `a_databases_escapes_are_read_only_by_option` and `an_escaped_delimiter_stays_in_its_cell`. For the files that must still pass,
`a_backslash_that_no_database_wrote_needs_no_option` and `a_field_is_refused_only_for_backslashes_that_no_path_has`.

## Cost
A clean TSV whose text has a path such as `C:\new`, and no other backslash, needs `--backslashes plain`. A drive's letter is no sign of a path: a transcript has `Q:\tWhere`.

## Dumps with commas, and escapes within fields
These showed none of the first signs. A text in a file with commas or semicolons is now refused if `\n` joins two words, and a field in any table if a capital, a space or a number
begins after an escape, as in `Acme\nInc.` Paths, accounts and JSON pass. The tests are `a_dump_with_commas_is_refused_if_an_escape_joins_words` and
`a_dump_whose_only_escape_is_within_a_field_is_refused`. The cost is that a clean text with a bare `briefs\new`, or a field such as `Scans\n12`, needs `--backslashes plain`.

## What is open
Without the option, a dump passes if every escape in it reads like a path or an account. It has a test that is expected to fail.
No rule can tell: `FIRM\nancy` is both an account and a dump's two lines, byte for byte.

## What failed
Two designs were dropped. If one stray backslash showed the whole file to be plain, a script's dump that escapes only line breaks would pass.
And `--quotes none` can't stand for plain backslashes, since a dump's own quotes lead its user to that option.

An independent test of the first fix found two faults in it:

- It read escapes after rows were split, so `\|` cut a cell. If the last cell was empty, the extra one passed as padding, the columns shifted, and a seal by
  docket missed the filing. It also lacked MySQL's `\0`.
- It judged fields as it did text, and so refused `C:\temp\report.txt` and `FIRM\bob`, which 0.2.0 took rightly.
