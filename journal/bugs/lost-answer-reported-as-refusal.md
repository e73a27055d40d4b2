# Python reported a removal that had worked as refused

**Found by:** A model tester, by reading the code.

**How it showed:** A removal's answer was lost, and the call raised the next gateway's 404, which says that nothing was changed.

**Cause:** Only writes kept an unknown outcome ahead of a later refusal.

**Fix:** Removals, seals, waivers and erasures do so too, as in the Rust client.

**Test:** `test_a_call_whose_answer_is_lost_is_not_reported_as_refused`.

**Cost:** None.
