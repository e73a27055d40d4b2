# A check took a caption's full stop for an abbreviation's dot

**Found by** `benchmarks/briefs.py`, once in 5,000 invented citations.

**How it showed.** `Martin v. Coleman, 104 U.S. 30` was found for *Martin v. Cole*.

**Cause.** The filing's caption ends in `COLE.`, and a word with a dot may abbreviate any word that has its letters in order.

**Fix.** The last word of a title's party abbreviates nothing, unless the table of spellings has it.

**Test.** Three cases in `a_name_may_be_shortened_but_not_changed`. The first was found on a cluster without the fix. So was the third, while the second was listed.

**Cost.** A draft that spells out an unusual abbreviation at the end of a title has its name in doubt.
