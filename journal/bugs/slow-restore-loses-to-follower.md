# A restore over a slow link always lost to the running follower

**Found by** a tester, a model, in the fix that lets no follower undo another. No release had it.

**How it showed.** With 0.6 s for each request to S3, `restore --seals-from` and `backup follow --once` failed after their whole `--timeout`, while the backup's own follower ran.

**Cause.** Each had to replace the seals file unchanged since its read, and the follower replaces it every second.

**Fix.** A run that has lost is done once the stored seals reach the commits that it had, and the log goes on from them.

**Test.** `a_follower_that_is_held_up_takes_no_seal_of_another_out` also checks that the loser writes nothing more.

**Cost.** None. A slow run that must mend missing files can still lose every race, and then says to stop the other.
