# A hold that was placed during lag made its searches scan every filing

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Among 2 million filings a search took 3 to 12 ms, and 127 to 210 ms under a hold whose token commit was 4 s older than the others.

**Cause.** A held commit kept the gaps of the 2 s after it. A view with a later commit of another index went through the table for the rest, with no deadline.

**Fix.** A held commit keeps the gaps up to the moment when the hold was placed, which is after all three of its commits. No file has that moment, so after a restart each is paired with the other indexes' next held commits. The scan remains for a search that joins a held commit with much later ones, and for a restart after several holds were placed within one index's lag. It now heeds the deadline.

**Test.** `a_hold_that_was_placed_while_an_index_lagged_needs_no_scan` and `the_scan_for_a_held_commit_beside_much_later_ones_heeds_the_deadline`.

**Cost.** Such a hold keeps about 36 bytes for each filing that came during the lag.
