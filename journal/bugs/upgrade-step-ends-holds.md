# An upgrade step ended holds, and three steps were missing

**Found by** an independent test that followed the changelog as written.

**How it showed.** The step said to run `erase --wait`, and of holds only that the command may fail. From a script it ended every hold that was older than a seal.
Also, a follower of 0.2.0 went on running and saved nothing, filings that 0.2.0's seals could not judge stayed shown, and 0.2.0's `seals export` left out past seals and exited with 0.

**Cause.** The steps were written from each fix's own needs, and never followed on a cluster with holds and a follower.

**Fix.** The steps now leave the work to the cluster's own erasures, which end no hold, and say what the command ends. They restart followers, replace the commands, and
repeat old filters with `--dry-run`. The program is unchanged. Refusing an old `seals export` would break programs that follow 0.2.0's docs, and it still gets all that those promise.

**Test.** None: the fault was in the text. On a cluster from 0.2.0, the new steps kept the hold through an erasure, brought the backup up to date and named both filings in doubt.
