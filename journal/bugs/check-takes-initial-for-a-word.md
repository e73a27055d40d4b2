# A middle initial bore out an invented name

**Found by** `benchmarks/briefs.py`, and traced by a model that tested d76b7034.

**How it showed.** `Henshaw v. Railroad Miller` was found for `Henshaw v. Miller`. An added `Corp.`, and any name with the initials of a title such as `NRA`, were found too.

**Cause.** `R.` is a spelling of `Railroad`, so a caption such as `JOHN R. MILLER` had the word.

**Fix.** A letter before a surname stands for no word. The other two are in doubt unless the caption has them. A doubtful name is a fault if its page or quotation is wrong, so that the command of 0.6.0 still fails on those.

**Test.** `a_name_may_be_shortened_but_not_changed`, and `strict_passes_only_what_was_tested_and_the_command_says_whose_words_are_quoted`.

**Cost.** Full citations found fell from 98.2% to 97.9% of 1,643.
