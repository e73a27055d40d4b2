# Gaps for every cut

**Problem.** Every search asks for the oldest document that each index lacks. Gaps answered that quickly for puts and deletes, and left the rest to loops: over
withheld filings, over those that a doubt might have parted, and over waived ones with a delete. Four bugs came of that, each of which shed most of a shard's searches.

**Options.** Only the last was built. The others were set aside by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| Work out each view once, and keep the loops | Idle indexes make twelve views a second, so a million withheld filings would still take cores |
| Carry an answer from one view to the next, with a journal of changed documents | Each new waiver, hold and restart would begin with a scan, and every write would be looked up again by searches |
| A second set of parted filings for recent views | It mends one of the four, and searches under the hold stay slow |
| **One rule for all causes** | |

**Chosen.** A view dates a lack by a *cut*: no revision, or that of a delete, a doubt, a removal or the lacking index's own. A holder's version has a gap for each cut below it, and one
function names the event that closes it. The open gaps are compared before and after each change. The index's own revision is one more cut, so the same code finds edits that an index has yet to get.

**What went wrong on the way.** A removal's cut was taken to hide the other indexes' revisions, as a delete's does. It only dates them. The test of every view of short histories found that at its sixth seed.

**Not solved.** A search under a hold still passes over each filing that was missing at its commits and has been sealed or withheld since. That heeds the deadline, and costs other searches nothing but their share.
