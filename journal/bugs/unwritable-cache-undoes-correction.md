# An import with no cache undid a correction when it was run again

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** The cache could not be written. After a failure, import advised running it again, and that run replaced a correction.

**Cause.** Errors in writing the file of stamps were ignored, so the second run took a new stamp.

**Fix.** The file is replaced whole and synced before the first put, and an error stops the import.

**Test.** `an_import_that_cannot_keep_its_stamps_writes_nothing`.

**Cost.** Import needs a cache that can be written.
