# What was meant as a field, or as an operator in one, was read as words

**Found by** models that tested 0.4.0 and the first fix of fields.

**How it showed.** `title: brown` and `party1:acme` searched the text. `ti("united states" and john smith)` ignored its `and`, and `ti(Roe v. Wade, 410 U.S. 113)` found nothing. `situs` found `in situ`.

**Cause.** Only one spelling of a field was recognised. A value that had a quote or a name was not checked for operators in lower case. The new plurals in `-us` and `-is` took in Latin words.

**Fix.** Those spellings are refused, with the right one. Any `and`, `or` or `not` that stays a word in a field is refused, but for the `and` of a name.
The false plurals were checked against the words of 16,000 opinions. With a space after the colon, only usual names of fields are recognised, since `Held: no` is prose.

**Test.** `a_field_is_read_as_it_is_meant_or_refused` and `other_words_are_no_forms`.

**Cost.** A short query with `title:` or `judge:` as prose is refused.
