# Staleness missed an edit that other indexes already had

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Two indexes had had revision 2 for 6 s, and the keyword index had revision 1. A search that allowed 2 s got the old text, with a staleness of 0.1 s. So did one with `same_revision` while the token index lagged, less the filing.

**Cause.** A filing counted as missing only from an index that showed no revision of it. Only watermarks covered edits.

**Fix.** From level 8 on, an index with no watermark also lacks a filing by a higher revision in another, from its arrival. That always counts for the keyword index, and for the others under `same_revision`. Refusals name the filing, the keyword index lists it as missing, and `tolerate_missing` and waivers cover it. See [gaps for every cut](../gaps-for-every-cut.md).

**Test.** `an_index_with_no_watermark_is_stale_by_an_edit_that_it_lacks_if_that_can_change_the_answer`, and the test of every view of short histories.

**Cost.** A vector that is sent under a higher revision, with no text, gets searches with a limit refused. An edit now opens and closes gaps as a new filing does. One that never reaches the vector indexes keeps two, about 60 bytes.
