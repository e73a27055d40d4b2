# Of several columns, import picked one with no value

**Found by:** A model tester, on real processes.

**How it showed:** `NULL` or an empty element was chosen, and the text or docket in the next column was lost.

**Cause:** The choice was made on raw values, and once for a whole list.

**Fix:** Each value is read before it is chosen. Each element of a list is chosen and converted alone.

**Test:** `a_column_that_is_empty_once_it_is_read_is_not_picked` and `each_element_of_a_list_has_its_own_choice_and_its_own_markup`.

**Cost:** A picked field is read twice.
