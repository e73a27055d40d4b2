# Import stored a program's syntax as a list's items

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** `[np.str_('24-1138')]` gave a docket that no seal matched, and R's `character(0)` gave the item `0`.

**Cause.** An item without quotes was refused only for its first or last character.

**Fix.** An item in the form of a call is refused, and R's empty vectors are empty.

**Test.** `a_programs_own_syntax_is_no_item`.

**Cost.** None.
