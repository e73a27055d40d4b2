# A seal that follows a correction takes that correction's vectors once they are replaced

It ended with veils: a rule now [withholds whole revisions](../rules-withhold.md), and destroys nothing.

**Found by** a model, once the simulated stories no longer excused every vector of a veiled revision.

**How it shows.** A draft's text and vectors are corrected under its revision, and its docket is then sealed. The correction's vectors are read at their commit until others of that revision replace them.
From then on they are withheld. A seed of `--load stories` that meets this fails with "a public filing is hidden".

**Cause.** Only vectors that come after both the correction's text and the seal count as the correction's own.

**Fix.** None. Before the seal there is no mark, so only the leaders' clocks order a vector against a text, and [they have shown a draft's vectors](past-vectors-and-clocks.md).
But for those times, each index's log is the same as when a second draft's vectors come before the corrected text. Withholding is the safe side. A mark with every correction of any filing would tell the two apart, and was not built.

**Test.** `withheld_rows::no_view_has_a_drafts_vectors_whenever_they_and_the_rule_came` reads each of a correction's vectors at its own commit.
