# A Delta table's file was imported if it was alone or renamed

**Found by** a model that read this journal for open limits.

**How it showed.** Its deleted rows became searchable.

**Cause.** Such a file is just like an export, and import took it for one.

**Fix.** A Parquet file with the name or the writer of such a file is refused, until `--exported` says what it is.

**Test.** `a_file_that_may_be_a_delta_tables_needs_an_option`.

**Cost.** Every export of Spark or Trino needs the option.

**What remains.** A renamed file that pyarrow wrote for an old release of delta-rs has no sign at all.
