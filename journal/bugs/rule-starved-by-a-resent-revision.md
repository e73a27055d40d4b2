# A revision that was sent again and again kept a rule from sealing

**Found by** a tester, a model, on real processes.

**How it showed.** At a lag of 3 s, a writer sent public revision 1 with a new stamp every 2 s. Revision 2, in a sealed docket, got 503 for ever. No release had this.

**Cause.** [The check of looks](overtaken-put-deletes-a-correction.md) counted any put above the held one, though a put below the judged one can't weaken its verdict.

**Fix.** The look names the highest version that leaves the verdict as it is.

**Test.** `a_rule_seals_a_new_revision_while_the_held_one_keeps_being_sent`.

**Cost.** None.
