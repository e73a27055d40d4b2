# Beside an erasure, `tidemark check` took a lost batch for saved

**Found by** `check::an_erasure_raises_no_alarm_and_hides_no_later_fault`, once on a busy machine. With four copies on two shared cores, 2 of 24 runs failed.

**How it showed.** One run reported that a hit had revision 1 where "the writes make" 2. The other could judge under half of its answers. The cluster was right in both.

**Cause.** An erasure deletes the receipt by which the check finds a batch of unknown outcome. The check then took the batch's changes to be saved after 6 s, by itself or by its retry.
But one writer sent late drafts before all else, one to a batch, so on a slow cluster its retries and deletes waited far longer.

**Fix.** The changes count as saved from the commit that acknowledges their retry. No two late drafts go in a row.

**Test.** `erased_receipts.rs` in the check's crate failed without the first.

**Cost.** None to the cluster.
