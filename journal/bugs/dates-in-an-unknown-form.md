# Import stored dates in an unknown form under a neutral name

**Found by** a model that read this journal for open limits.

**How it showed.** A column `when` of `2 avril 2019` or `20190402` was stored, and no range of dates found it. A seal by date does not pass over such a value: it fails and names the filing.

**Cause.** One value was judged at a time, by English spellings or by its column's name.

**Fix.** A column is refused if all its values have the numbers of a day, in any language.

**Test.** `a_column_of_dates_in_an_unknown_form_is_refused_under_any_name`. `unread_date_escapes_seal.py` shows that a seal names the values that import can't know for dates, such as `43557`.

**Cost.** A short column of codes that all look like days needs `--type`.
