# An ordinary edit failed the wait for an erasure

**Found by** a tester, a model, in the fix that counts replaced drafts. No release had it.

**How it showed.** A withheld draft was redacted, an erasure began, and the public revision was edited. `erase --wait` failed, and said that the nodes stored the draft. With many redacted filings and steady edits, it would never succeed.

**Cause.** The count took the first version that the table still had for the one that replaced the draft.

**Fix.** Before the table forgets versions, it notes the first above the doubts.

**Test.** `an_edit_after_the_cut_counts_only_if_it_replaced_a_withheld_draft`.

**Cost.** Six more numbers in memory for a filing with a doubt. No file had them, so a restart brought the fault back, until [a later fix](restart-counts-erased-draft.md).
