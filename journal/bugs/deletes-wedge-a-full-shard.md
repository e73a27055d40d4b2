# Deletes could not free a disk that short filings had filled

**Found by** a model that tested the store, with `deletes_wedge_a_full_shard`.

**How it showed.** Tiny filings filled three 60 MB disks, and half were deleted. Puts got 429 and erasures waited, also after restarts and after deleting the rest.

**Cause.** A row leaves its file only once its delete is saved, and the checkpoint with the deletes did not fit. The reserve allowed neither for their tombstones,
nor for the puts before them that the log had saved and the shard had yet to apply.

**Fix.** The reserve has room for a tombstone of every row, and puts that wait in the log count as taken.

**Rejected.** A merge could drop rows whose deletes are only in the log. But if a forced recovery lost those deletes, replicas would differ, and a replaced draft could return.

**Test.** `puts_are_refused_while_a_delete_of_every_row_can_still_be_saved`. The simulation's `deletes_free_a_disk_that_short_filings_have_filled` covers the whole course, but passes without the fix too.

**Cost.** About 100 bytes of disk for each filing. The script's disks take 182,000 filings; they confirmed 276,000 before, and could not save them.

**What remains.** A disk that is already that full, or that another program fills, needs more room before deletes can free it. [A ballast](../a-reserve-for-todays-seals.md#against-other-programs) was tried.
