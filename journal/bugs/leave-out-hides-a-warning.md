# The console's Leave out hid the warning for a misspelt value

**Found by** a tester of the console, a model. It was never released.

**How it showed.** With `judges=scalia` sought and `judges=Thomas` left out, the page said only "0 filings match".

**Cause.** It dropped every warning for a field that is also left out.

**Fix.** It asks about the sought values of such fields by themselves.

**Test.** `test_leaving_out_a_value_hides_no_warning_about_another_of_its_field`.

**Cost.** One more call for such a search.
