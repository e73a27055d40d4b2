# An erasure took the vectors of a correction whose text was late

**Found by** a tester (a model), with `erasure_takes_corrected_vectors`.

**How it showed.** New vectors of a veiled filing were confirmed, an erasure ran, and the corrected text came. The filing gave 404.

**Cause.** The erasure removed every vector of a veiled revision that had no public text, whenever it had been put.

**Fix.** A veil is saved with a mark of the vector indexes' commits. An erasure leaves other content that came after it, unless that has been through an erasure already.
Such vectors may also be the draft's, from a fleet that lags. So the erasure names their filings, and the next one removes them.
A veil of 0.4.0, or one that was imported or restored, has no mark, and its vectors go at once.

**Test.** `veiled_vectors::an_erasure_keeps_the_vectors_of_a_correction_whose_text_is_late`.

**Cost.** About 30 bytes for each veil, in the log and in the segments.
