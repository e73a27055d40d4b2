# A follower ended at its folder's first write error

**Found by** a tester, a model, on e40569fe.

**How it showed.** The backups' disk was full for three seconds. `backup follow` exited, and later seals never reached the backup.

**Cause.** Only a missing folder was waited for.

**Fix.** Once a folder has taken a write, any failed read or write is tried again until `--timeout`, as on S3. A write that hangs is waited for and never repeated, since it could still replace a later one's file.

**Test.** `archive::tests::a_folder_that_has_taken_a_write_may_fail_for_a_while`.
