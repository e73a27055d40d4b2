# Import dropped or respelled what a seal names

## Found by
Leads from an independent test of the operator's tools.

## How it showed
Each of these was imported without a warning, and then missed by a filter or a seal:

- A partitioned table's file, such as `court=ca1/part-0.parquet`, whose rows lack the column that its folder names.
- The id `123.0`, as a data frame writes 123.
- PostgreSQL's list `{Arden,Bell}`, which became one text.

## Cause
Import looked only inside files, refused a decimal id only if the format called it a number, and knew lists in braces only under `--type x=list`.

## Fix
All three are refused, with the cause and the option that overrides it.

## Test
In `formats`: `a_column_that_only_a_folders_name_holds_is_not_dropped`, `a_data_frames_id_is_refused` and `another_programs_syntax_is_not_stored_as_a_value`.

## Cost
Files below any folder with `=` in its name need `--ignore`, unless their rows have that column. An id that really ends in `.0` needs `--type id=text`.

## What was left
The id `#REF!` is one more spelling for a list, and import reports rows that share an id. `_x000D_` is what some readers of Excel files make of a
carriage return. It is stored as written, so a field that ends in it matches only that spelling.
