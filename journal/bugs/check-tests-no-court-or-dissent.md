# A check tested neither the court nor whose words were cited

**Found by** a tester, a model.

**How it showed.** `712 U.S. 340 (9th Cir. 2011)` passed, and so did a dissent's words after `The Court held that`.

**Cause.** Nothing read the court. The part was printed, and not compared with the draft.

**Fix.** `court.rs` brings the draft's court and the filing's to one short form, from the head of the text or the field `court`. `voice.rs` reads what a citation and its sentence say of the opinion, and that is compared with the heading above the quoted words or the cited page. What is not borne out is listed, with the reasons `court` and `part`.

**Test.** `a_court_that_the_reporter_does_not_have_is_listed` and `a_dissent_that_is_quoted_as_the_holding_is_listed` were expected to fail before the fix. Also `a_court_is_borne_out_only_by_its_own_name` and `words_and_pages_of_a_separate_opinion_must_be_cited_as_such`. On a cluster without the fix, 13 of the latter's first 14 false drafts passed, and so did 5 of 5 wrong or unshown courts.

**Cost.** A citation with a court reads its filing's text. A library that shows its courts nowhere has each such citation listed. The first rule took `Judge Dowd dissented`, in a court's account of the case below, for a heading, and listed 2.5% of real citations.
