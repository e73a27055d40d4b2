# A file with no digit in its name lost its folder's column

**Found by:** A model, by reading the journal. A model tester then showed it on real processes.

**How it showed:** `docket=24-1138/data.csv` got no docket, so a seal that exited with 0 left it shown.

**Cause:** Import guessed by a file's name whether it was part of a table, and followed no link.

**Fix:** Every file of rows gets the columns above it, by its written path and its real one.

**Test:** `a_file_of_any_name_or_behind_a_link_gets_its_folders_columns`.

**Cost:** A file in a folder such as `dt=2024` gains the field `dt`, unless `--ignore` names it.
