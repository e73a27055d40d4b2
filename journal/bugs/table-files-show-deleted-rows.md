# A Delta table's files brought back its deleted rows

## How it showed
`import table/*/*.parquet` succeeded, a deleted row was searchable, and a redacted row had its old text whenever the replaced file's name sorted last.

## Cause
Such a table keeps replaced files, and only its log says which count. Import never looked for a log.

## Options
Reading the logs was rejected. Each kind of table has its own, with checkpoints and deletes of single rows, and a reader that lags behind a format would show deleted rows again.
So a file is refused if any folder above it has such a log, by the path as given or with its links followed.

## Test
`formats::tables::the_files_of_a_table_with_a_log_are_refused`. A table from the `deltalake` package was refused too. No real table of the other kinds was tried.

## Limits
Files that were copied away from their log can't be told from an export.
