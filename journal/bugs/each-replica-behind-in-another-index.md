# Trimming can leave each replica behind in a different index

**Open.** Found by the simulation: seed 300053 of 5ebdb26, with `--load erasure`. It has not been shown on real processes.

**How it shows.** Another program filled the log nodes' disks, and then every machine lost power. A partition's three replicas opened at 707.824.665, 633.645.765 and 827.624.675.
Each lacked trimmed commits of a different index, and waited for a peer to copy. None was ready again.

**Cause.** `partition_points` takes each index's second newest checkpoint, which may be of a different pair of replicas for each. A replica can only go on if it reaches the log in all three.
The log's 30 s of slack and its archive would usually hide that, and full disks take both away.

**Fix.** None has been tried. Trim to what the same two replicas have reached in every index.

**Test.** `trimming_leaves_one_replica_able_to_go_on_in_all_three_indexes` is expected to fail.
