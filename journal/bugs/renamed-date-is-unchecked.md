# Import stored a spreadsheet's date as a number under a neutral name

**Found by** an earlier tester of import, a model.

**How it showed.** `--fields day=date_filed` stored 43557, which a seal by date missed.

**Cause.** Only the field's name said what a value holds.

**Fix.** The name of its column does too.

**Test.** `a_value_that_is_picked_under_a_neutral_name_is_checked_under_its_own`.

**Cost.** None.
