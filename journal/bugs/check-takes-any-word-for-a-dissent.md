# A dissent passed for the court's words, or for another judge's

**Found by** a tester, a model.

**How it showed.** A dissent's words passed after `Over a dissent, the Court said`, and with `(plurality opinion)`, `(opinion of Lynch, J.)` or `(Brown, J., dissenting)` where Browning only joined. `Concurrent sentences` excused a concurrence's page. `(Kan. Ct. App.)` passed for Missouri's court in Kansas City.

**Cause.** Any `dissent` or `concur` within a word allowed that kind. A judge was read in one form only, and matched any part of the heading. A court's state was the first in the alphabet that its name had.

**Fix.** Whole words count, and not if the court is who speaks. The first judge of any parenthesis must be the opinion's author. A court's state is the first that it names, and a line that names a party is no court's.

**Test.** `words_and_pages_of_a_separate_opinion_must_be_cited_as_such` and `a_court_is_borne_out_only_by_its_own_name`. Drafts of each kind passed on a cluster without the fix.

**Cost.** A few more citations are listed.
