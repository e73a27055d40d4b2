# An erasure counted no withheld filing while a draft was on disk

**Found by** a tester, a model, on e40569fe.

**How it showed.** A withheld draft was redacted 10 s into an erasure. A minute later `erase --status --wait` succeeded, with the draft in a file.

**Cause.** The count went by the table's versions, which are forgotten once no commit reads them.

**Fix.** A filing also counts if the first known row above its doubt was born after the cut. That is the same on every replica, lasts through restarts, and needs no level.
Looking through the files would be exact only for the one replica that is asked.

**Test.** `a_withheld_draft_that_outlived_the_cut_counts_until_the_next_erasure`.

**Cost.** A filing whose draft is long gone counts too if it changes after the cut, until the next erasure. The count visits every filing that has had a doubt.
