# A paused gateway confirmed a batch that had no copy left

**Found by** a tester, a model, on real processes.

**How it showed.** A gateway was paused for under 10 s between storing a batch and ordering it. The three log nodes got empty disks, one at a time, each awaited until it was ready.
The gateway then answered 200, and the index stopped on a lost batch.

**Cause.** Repair and readiness cover only ordered batches, and the gateway relied on copies that it had counted before the commit.

**Fix.** After the commit the gateway asks the holders again, and stores the batch anew if too few have it. If it can't, the outcome is unknown.
Asking only after a long delay would be cheaper, but a suspended machine's clock shows none.

If the gateway dies between such a commit and its check, the index still stops until an admin gives the batch up. Nothing in it was confirmed.

**Test.** `a_batch_whose_disks_are_replaced_before_it_is_ordered_is_saved_with_its_copies` failed without the fix.

**Cost.** One more round trip for a write with puts, and three small calls for each batch. A gateway keeps the batch in memory until then.
