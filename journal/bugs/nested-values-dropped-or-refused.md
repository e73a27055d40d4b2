# Import dropped or refused what stood beside a picked value

**Found by:** A model tester, on real processes.

**How it showed:** `--text-column fields.body` dropped every other field, a docket too. Any list of structs in Parquet was refused. `--fields` refused an unrelated column named `fields`, and an empty column beside a member of its name.

**Cause:** A column that a text was read from was dropped whole. A list's structs were looked up in the list's own type. `fields` was always taken for an object.

**Fix:** Only the member that was read is dropped. Elements have their own type. `fields` is an ordinary column unless it may be an object.

**Test:** `a_text_from_within_fields_leaves_the_others`, `keys_are_picked_from_the_structs_of_a_list_or_a_map` and `a_column_named_fields_that_holds_no_object_is_not_picked_from`.

**Cost:** None.
