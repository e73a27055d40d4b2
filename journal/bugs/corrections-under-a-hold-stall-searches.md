# Corrected filings stalled all searches while an older hold lasted

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** A rule withheld 150,000 filings, which were then corrected in all three indexes. While an older hold lasted, a shard used 4 to 7 cores and shed nine unrelated searches in ten.

**Cause.** Filings that a doubt might have parted were kept in a set that every view went through. The hold kept their old revisions, so they never left it.

**Fix.** The set is gone. Doubts and removals have gaps of their own, which are closed like any other. See [gaps for every cut](../gaps-for-every-cut.md).

**Test.** `corrections_of_withheld_filings_are_passed_over_while_an_older_hold_lasts`.

**Cost.** None that was measured.
