# A folder's column was lost above a plain folder

**Found by** a tester, a model, on e40569fe.

**How it showed.** `docket=24-1138/HIVE_UNION_SUBDIR_1/part-0.parquet` was stored with no docket, and escaped the rule for it.

**Cause.** Only an unbroken run of `name=value` folders counted, since nothing says where a table begins.

**Fix.** Such a folder further up refuses rows that lack its column, until `--type` takes it or `--ignore` drops it. Taking it unasked was rejected: a value with a slash would be cut short.

**Test.** `a_column_above_a_plain_folder_is_never_dropped_unasked` in import's `tables.rs`.

**Cost.** A Parquet file or a numbered file somewhere below a folder such as `env=prod` needs `--ignore env`. A CSV or JSON file with no digit in its name is not asked about.
