# A restored cluster opened although the old one lost seals during the restore

## Found by
An independent test of the operator's tools.

## How it showed
The cluster in `--seals-from` acknowledged a seal and lost it in a forced recovery, while the restore ran. The new cluster opened, and showed the filing.

## Cause
The restore asked only at its start whether the old cluster was closed, and took the keys for receipts only then.

## Fix
It also closes the new cluster if the last reading of the seals found the old one closed, and takes the keys from that reading.

## Test
`backup::meanwhile::a_forced_recovery_of_the_old_cluster_meanwhile_leaves_the_new_one_closed`.

## Cost
None.

## What failed
Nothing else was tried.
