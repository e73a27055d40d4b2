# A changed word in a running head passed

**Found by** a model that reviewed the records of e40569fe.

**How it showed.** `benchmarks/briefs.py` changed a word of a head that stood inside a quotation, and it was found.

**Cause.** Any line in a head's place was left out of the draft.

**Fix.** A line with words of prose is left out only if another page has it too.

**Test.** `only_a_running_head_that_recurs_is_left_out_of_a_quotation` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
