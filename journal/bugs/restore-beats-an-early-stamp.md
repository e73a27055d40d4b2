# A correction that was stamped before a restore lost in silence

**Found by** a tester, a model, on real processes.

**How it showed.** A writer took a stamp from the new cluster, the restore ran, and the batch then got a plain 200. The backup's text stayed.

**Cause.** Restored puts keep their stamps, which are above a young cluster's first commits.

**Fix.** A batch whose stamp is below the restore's offset waits until it is searchable, and `superseded` names the puts that lost. Refusing it would also refuse a retry with the old cluster's stamp, which is ordered rightly, and a new stamp could make that undo a correction.

**Test.** `tests/bugs/fixed/restore_beats_early_stamp.py`.

**Cost.** Such a batch takes as long as one that waits. The writer must send the correction again.
