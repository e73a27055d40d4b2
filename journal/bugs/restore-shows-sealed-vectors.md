# A restored cluster showed a draft's vectors that were sealed for good

**Found by** a tester, a model, on real processes.

**How it showed.** After the backup a draft was veiled, and its text and vectors were corrected. On the restored cluster the draft's vectors could be read from the keyword writer's delivery until the dense writer's.

**Cause.** A follower dropped vector marks, so nothing said that the backup's vectors had been replaced.

**Fix.** A follower notes them, from the marks in the log, and by asking the shards about the veiled filings when it starts. `--seals-from` starts one.
A restore leaves a noted vector out if a veil covers the backup's text. Leaving out every veiled filing's would lose those that a correction uses.

**Test.** `restore_shows_sealed_vectors.py` and `restore_shows_unmarked_vectors.py` in `tests/bugs/fixed`.

**Cost.** A follower's start reads the backup's veils, and looks their filings up. With any note, a restore reads the keyword puts once more.

**Still open.** Vectors are restored if no follower started between their replacement and the restore's puts, and none read their mark. So they are if the shards did not answer within 10 s.
`tests/bugs/open/running_follower_misses_replaced_vectors.py` shows it. Asking the shards in every round would make the copy of the seals wait for them, and was not built.
