# An erasure left the id in a doubt of 0.5.0

**Found by** a tester, a model, on e40569fe.

**How it showed.** After `seals settle --sealed` and an erasure, a keyword file and each new backup had the id.

**Cause.** The id went only if deletes covered all that the doubt hides, and this doubt covered every revision.

**Fix.** It goes once the filing has any delete, since a row that is left names the filing itself. Backups never get it.

**Test.** `an_erasure_leaves_no_id_in_a_doubt_that_reaches_above_the_delete`.

**Cost.** One more rewrite of such a file.
