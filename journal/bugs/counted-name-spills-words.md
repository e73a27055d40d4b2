# A counted case name matched thousands of unrelated filings

**Found by** a tester, a model, on e40569fe.

**How it showed.** `De Jonge v. Oregon` counted 4,798 opinions, where 92 name it, since every "de novo" matched. `United States v. Continental Can Co.` counted 18,892.

**Cause.** A party lost its leading `De` or `Van`, and ended at any word of a question, such as `Can` or `With`, whatever its capitals. The `V.` of `Ivan V.` was a second versus. What was left over was a plain word.

**Fix,** from level 8 on. A party goes on through a capitalised word of a question if a capitalised word follows. Small words beside a name match nothing. A capital `V` is an initial where a small `v.` is near.
Making `De` one of the party's words was rejected on paper: it would tell the party by itself, so `De La Cruz v. Oregon` would be such a title.

**Test.** `meanings::no_word_of_a_name_matches_by_itself_and_every_name_finds_its_own_words`.

**Measured** on every eighth distinct title of the Supreme Court's opinions that has a `v.`, 6,587 in all. Some one word of the title matched by itself for 61 at level 7, and for 22 now.

**What remains.** Most of those 22 have words in parentheses, such as `(Two Cases)`, which are read as a subject with no warning.
