# Import could not choose between a column and a member of its name

**Found by** an earlier tester of import, a model.

**How it showed.** `--fields court` refused a row with both `court` and `fields.court`, and named no remedy.

**Cause.** `--ignore` took no path.

**Fix.** `--ignore fields.court` takes the column, and the refusal names both choices.

**Test.** `of_a_column_and_a_member_of_its_name_either_can_be_chosen`.

**Cost.** None.
