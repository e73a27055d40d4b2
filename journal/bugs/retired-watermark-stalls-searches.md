# Retiring the last watermark stalled searches

**Found by** the author of the change that caused it, and mended by a tester. Both are models. It was never released.
Searches waited for a pass over the table: 0.42 s for each million documents after 72 s of 15,000 writes/s.
A read of a hold from before the watermarks began the same pass, and every other read of that index's edits waited behind it.

**Cause.** Edits' gaps were dropped under a watermark, and the next read that needed them found them again. Nothing said which documents could have any.

**Fix.** A view of the first commit with no watermark, or of a later one, needs earlier gaps only where the index is behind at that moment. The table now marks those documents, in one bitmap for each index.
The applier finds their gaps before that commit's puts, so reads do nothing and wait for nothing. The gaps are kept while any readable commit lacks a watermark, and while over 65,536 documents are marked.

| Option | Verdict |
| --- | --- |
| Report a staleness that is surely high enough until the pass ends | No such time is known, since a watermark does not bound another index's edits |
| Let reads make the pass, over the marked documents alone | Edits that need no new vectors can mark millions |
| Never drop the keyword index's gaps | It gives up part of the gain, and `same_revision` still waits |

**Tests.** `a_read_of_a_commit_with_no_watermark_needs_no_time_for_a_pass_over_the_table` was seen to fail without the fix.
`random_histories_whose_watermarks_come_and_go_agree_with_the_model` was seen to fail when the applier found no gaps. No test of a whole store had a watermark before.
Unit tests cover the bound, and a put that is under way in another index.

**Cost.** Three bits a document, and a fence for each put. One commit waits while the gaps of about 65,536 documents at most are found.
With 300,000 documents, 60,000 of them marked, the first search after retiring took 2.7 ms, from 174, and that commit took 220 ms to be searchable, from 25. Each is one run on a busy machine, the new figures of a debug build. The cost to a put was not timed.
An index pays for its gaps again while it is far behind, or has a hold from before its watermarks. They are now dropped one retention after the first watermark, not two minutes after the last search that met none.
