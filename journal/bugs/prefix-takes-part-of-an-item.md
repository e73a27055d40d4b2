# A prefix took part of an item, or was dropped

**Found by** a model that tested 0.4.0.

**How it showed.** `citation:410 U.S. 113` asked the field for `410`, and `-#damages` excluded nothing.

**Cause.** A bare value ended at a space, and `#` counted only directly before a word.

**Fix.** Such queries are refused, with the form to write.

**Test.** `a_prefix_that_would_miss_part_of_its_item_is_refused`.

**Cost.** `judges:Scalia Roe v. Wade` is refused too. `title: brown` is still two words, as `Held: no` is.
