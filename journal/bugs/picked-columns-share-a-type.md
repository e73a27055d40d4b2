# The columns of one picked field shared a type

**Found by:** A model tester, on real processes.

**How it showed:** With `--fields 'filed=us|uk'`, both were read in the last `--type`, so 2 April became 4 February. An id among them lost its checks.

**Cause:** A type was looked up by the field's name, after the column had been forgotten.

**Fix:** A value is read once, as it is picked, in its column's type or else its field's. An id has only its own.

**Test:** `each_of_a_fields_columns_has_its_own_type`.

**Cost:** None.
