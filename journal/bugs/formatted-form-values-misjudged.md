# A form's formatted values were misjudged

**Found by** a tester, a model, on f1e64cc4.

**How it showed.** With `NeedAppearances`, `$1,234.50` for 1234.5, a padded date, a blank for zero and `Miloš` failed the file. An old `10,000` for 100.00 and `500` for -500 were stored. So was a ticked box off the page.

**Cause.** Value and drawing were compared by their letters and digits alone, and the value was read as Latin-1.

**Fix.** Amounts are compared by their worth, and other values number by number. Only a field with a script for its format may round or pad. Values are read in the encoding of PDF.

**Test.** `a_forms_drawing_may_format_its_value_and_may_not_change_it` and `a_ticked_box_off_the_page_is_not_stored` in `pdf_content.rs`.

**Cost.** With that flag, a list box, a month's name for its number and `1.234,50` still fail the file.
