# Restoring a backup of 0.3.0 hid a correction

**Found by** a tester, a model, on real processes.

**How it showed.** A draft was veiled after the upgrade, and the follower added the veil. The restore then hid the correction, which the backup held.

**Cause.** The backup's rows have no stamps and got 0, which is below every veil of their revision.

**Fix.** Its keyword rows get the stamp of a put in the backup's own commit. That is no lower than any draft's, and lower than every later put's. It holds for veils that are imported later too.

**Test.** `a_row_of_a_backup_without_stamps_is_veiled_by_later_puts_and_not_by_its_drafts`.

**Cost.** As with newer backups, such a row can now beat a put whose `stamp` was taken from the new cluster before the restore began. [Its writer is told](restore-beats-an-early-stamp.md).
