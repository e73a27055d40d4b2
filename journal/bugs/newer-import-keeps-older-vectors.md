# A newer import's text kept an older import's vectors

**Found by** the model that made [puts name their start](../puts-that-name-their-start.md), from reasoning. A tester, another model, reproduced it. The build before that change did not have it.

**How it showed.** An import saved a text, and its vectors landed after a second import had begun. The second replaced the text, named its own vectors as lost, and failed.

**Cause.** Each index decided alone, and took the late vectors for a correction.

**Fix.** A writer with a lower stamp made its vectors before the import began, so they are not of a text that only the import has brought. When vectors lose, the import reads the texts as they were just before its own commit. For those that it changed, it sends the vectors again without `first_stamp`. Other vectors that landed meanwhile stay, as corrections. This needs no level.

Leaving `first_stamp` out for all vectors would undo corrections of vectors alone. A gateway could compare `text_sha256`, but only at level 8, and it can't tell whether the other text is gone or still to come.

**Test.** `tests/bugs/fixed/newer_import_keeps_older_vectors.py`, which failed before the fix.

**Cost.** A copy of each batch's vectors, and a hash of its texts. After a loss, a read and a write. A key that may not read still loses, and is told.
