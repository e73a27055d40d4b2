# A case was found under another party's name

**Found by** a model that tested e40569fe, with `counsel/other_party_is_found`.

**How it showed.** `Texas Dept. of Corrections` passed for Kentucky's. This was also the one invented citation of `benchmarks/briefs.py --quarter 3 --seed 41`.

**Cause.** A title within the draft's party, or any two shared words, counted as a match.

**Fix.** Every word of the draft's party must be in the title, or in the caption that the filing's text begins with. A name that only resembles them is listed.

**Test.** `a_name_may_be_shortened_but_not_changed` in `crates/index/brief/tests/briefs.rs`.

**Cost.** About 1% of real citations are listed for their names, and a doubtful name reads its filing's text.
