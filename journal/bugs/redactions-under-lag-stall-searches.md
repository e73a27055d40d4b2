# Redactions that one fleet had yet to deliver stalled all searches

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** 200,000 filings were redacted in the dense and then the keyword index, while the token fleet lagged. A shard went from 0.2 cores to 4, and shed two thirds of 150 unrelated searches a second. A waiver did not help.

**Cause.** After a delete, the later holder's gap stayed open too. Each such gap failed the test of its time, so the search for the oldest never ended early. Under a waiver every document with a delete was checked. Each waiting search repeated all that, with no deadline.

**Fix.** Only the earlier holder's gap stays open, and a document counts by its own time, whichever lead finds it. Under a waiver, only the documents with a later delete or doubt are checked. One search works out a view while the others wait, and it heeds the deadline. See [gaps for every cut](../gaps-for-every-cut.md).

**Test.** `redactions_that_one_index_has_yet_to_get_are_passed_over_with_or_without_a_waiver`.

**Cost.** None that was measured.
