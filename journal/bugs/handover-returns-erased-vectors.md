# A handover brought back the vectors of an erased filing

**Found by** a tester (a model), with `handover_returns_erased_vectors`.

**How it showed.** A shard missed the erasure of a veiled filing, and a recovery. When it returned, nodes that were `erased` got the filing's id and vectors again.

**Cause.** A handover asked only whether a delete covered a put. A row that an erasure had removed looked like one that the peer had lost.

**Fix.** A replica that has missed the beginning of an erasure leaves out the puts that a veil hides. At first it went by the erasure's cut, so vectors that it handed over during `deleting` stayed until the next.
It still hands them over while the erasure waits for corrections, since one may use them. Those, and any that came back before the erasure began, are [left once and named](erasure-under-veils-without-marks.md).

**Test.** `last_copies::a_handover_brings_back_no_vectors_of_a_veiled_filing_that_was_erased_meanwhile` and `an_erasure_takes_veiled_vectors_that_are_handed_over_while_it_deletes`.

**Cost.** One more call for each batch of a handover.
