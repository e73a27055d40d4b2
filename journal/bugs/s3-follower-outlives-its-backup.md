# A follower on S3 went on after its backup was gone

**Found by** a tester, a model, on e40569fe.

**How it showed.** A prefix was emptied and got a new backup. The follower made the old seals file again, and was listed as current.

**Cause.** A missing seals file was created, and the manifest was read only at the start.

**Fix.** Each round first checks the manifest's id, and a missing seals file is an error.

**Test.** `a_follower_ends_once_its_backup_is_gone_from_s3`.

**Cost.** One more read a round.
