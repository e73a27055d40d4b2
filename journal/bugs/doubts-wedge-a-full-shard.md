# The doubts of a seal by filter wedge a full shard (open)

**Found by** a tester, a model, on real processes.

**How it showed.** Short filings filled a disk. Nearly all were sealed by filter during a refill, and settled as sealed. Puts stayed refused.

**Cause.** The reserve has [room for tombstones](deletes-wedge-a-full-shard.md), but not for veils and doubts. So the deletes can't be saved, and free nothing.

**Fix.** None yet.

**Test.** `full_disks::a_seal_by_filter_frees_a_full_disk_once_its_doubts_are_settled` in the simulation is expected to fail. It passes without the refill.
Smaller filings need no refill: `a_seal_by_filter_frees_a_full_disk_of_filings_that_have_no_tokens` is expected to fail too. What fills the disk there was not traced.

**Cost.** No put is taken meanwhile.
