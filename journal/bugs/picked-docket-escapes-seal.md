# A picked docket was changed or dropped, so a seal missed it

**Found by:** A model tester, on real processes.

**How it showed:** `25.10` was stored as `25.1`, and a docket inside `fields` was lost.

**Cause:** Values were typed under their source's name alone, and `--fields` did not look inside `fields`.

**Fix:** Each source has its field's name and type. Members of `fields` count as columns.

**Test:** `a_picked_docket_is_read_as_a_column_of_that_name_is`.

**Cost:** Such filings must be imported again.
