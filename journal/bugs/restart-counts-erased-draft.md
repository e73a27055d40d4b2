# After a restart, an erasure counted a draft that was gone

**Found** in [the fix before it](edit-fails-erasure.md), whose author, a model, noted the gap.

**How it showed.** A withheld draft was redacted, an erasure began, the public revision was edited, and the shard restarted. `erase --wait` failed, and said that the nodes stored the draft.

**Cause.** Only memory had the commit at which the draft was replaced. After a restart the later edit passed for that.

**Fix.** From level 8 on, each manifest has the last commit at which its index replaced any withheld draft. One number is enough: if it is after the cut, some draft did outlive that. The count may then name other redacted filings too, as before.

**Test.** `tests/bugs/fixed/restart_counts_erased_draft.py`, which failed before the fix, and `an_edit_after_the_cut_does_not_count_after_restarts_unless_a_later_doubt_covers_what_it_replaced`.

**Cost.** Each checkpoint passes over the filings that have doubts. That was not timed.
