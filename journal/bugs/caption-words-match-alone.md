# Words of a counted caption matched by themselves

**Found by** a tester, a model.

**How it showed.** `Romer v. California (Two Judgments)` counted every filing with `two`, and `Citizens to Preserve Overton Park v. Volpe` every one with `citizens`.

**Cause.** A name ended at a parenthesis or a `to`, and the rest were plain words. A parenthesis before the `v.` hid the whole name.

**Fix.** From level 8 on, a caption goes on through capitalised words, their links, and whole parentheses of those. `Exceptions to Miranda v. Arizona` therefore counts the filings that name the case. Of 7,524 titles, 29 had a word that matched alone, and the first version of this fix left 3.

**Test.** `no_word_of_a_caption_matches_by_itself` in `meanings.rs`. Two of its cases were expected to fail before the fix. On a cluster without the fix, 7 of its 10 captions counted the wrong filing.

**Cost.** A capitalised subject that is linked to a name no longer adds to its count.
