# A hold of 0.2.0 could give another answer with no warning

**Found by** a model that read the code.

**How it showed.** Only reasoned: 0.3.0 changed how citations, sections and some signs are read.

**Cause.** The log does not tell those versions' commits apart.

**Fix.** Under a hold from before 0.4.0, a text with a number or such a sign gets `may_differ`.

**Test.** `a_hold_of_0_3_0_keeps_that_versions_reading_of_a_query`.

**Cost.** A hold of 0.3.0 gets the warning too, though it repeats its answer.
