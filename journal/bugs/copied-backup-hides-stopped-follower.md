# A copy of a backup hid that its follower had stopped

**Found by** a tester, a model, on e40569fe.

**How it showed.** A backup and its copy were both followed. One follower died, and no alert fired.

**Cause.** Both reported under the backup's id.

**Fix.** A backup's id ends in a hash of its place, and a follower elsewhere reports as `ID@PLACE`. A folder's hash has its inode and birth time, since an off-site copy often has the same path.

**Test.** `each_copy_of_a_backup_has_a_row_of_its_own`.

**Cost.** A backup that is moved, or followed by another path, gets a second row, and the first alerts until it is removed.
