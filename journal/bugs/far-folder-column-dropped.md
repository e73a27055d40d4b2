# A file with no digit in its name lost a far folder's column

**Found by** a tester, a model.

**How it showed.** `docket=24-1138/day/data.csv` was imported with no `docket`, and no warning.

**Cause.** Import guessed from a file's name whether a program had written it as part of a table.

**Fix.** The guess is gone. Every file of rows below such a folder needs `--type` or `--ignore` for it. A lost docket lets a filing escape its sealing rule, which is worse than a question.

**Test.** `a_column_above_a_plain_folder_is_not_dropped_for_a_file_with_no_number` in `tables.rs`. It was expected to fail before the fix.

**Cost.** `dt=2024/exports/f.csv` now needs `--ignore dt`. It has the same shape, and `the_folders_above_a_file_change_nothing` no longer has it.
