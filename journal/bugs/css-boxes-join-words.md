# Import joined words that CSS sets apart

**Found by** a tester of the tools, a model.

**How it showed.** Two spans with `display:block`, in a flex row, or with `position:absolute` were stored as `DOEPlaintiff`.

**Cause.** Only an element's name decided whether it parts words.

**Fix.** Such a box parts words, and a `div` that is surely inline does not. Only a rule that surely applies counts: a tester found that `body > *` split `SCALIA`. So one with `>` still parts nothing.

**Test.** `words_that_a_style_sets_apart_stay_apart`.

**Cost.** A converter that places each part of a word by itself now gives the parts, as a browser's own copy of the text does.
