# An import sent a filing's old revision ahead of its new one

**Found by** a model that looked for [the Python writer's mistake](kept-revisions-are-parted.md) elsewhere.

**How it showed.** Under a rule, a file with revision 1 in the sealed docket and a public revision 2 far below it lost the filing for ever.

**Cause.** Only repeats of one revision were left out, so the result depended on where batches were cut.

**Fix.** Only the last put of an id's highest revision is sent.

**Test.** `a_rule_never_meets_an_old_revision_that_the_input_replaces`.

**Cost.** None.
