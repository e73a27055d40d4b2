# Import kept a sign for no value in a text

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** With `--null NULL`, a title of `NULL` became a word of the filing.

**Cause.** Only nested and alternative text columns read the option.

**Fix.** Every text column does.

**Test.** `a_sign_for_no_value_is_no_part_of_a_text`.

**Cost.** None.
