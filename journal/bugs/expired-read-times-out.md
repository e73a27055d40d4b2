# A read of an expired commit got 503 while a replica lagged

## Found by

The cluster test `a_replica_that_lags_shows_no_expired_revision_from_a_sealed_docket`, which had failed once on a very busy machine.

## How it showed

A read at a commit that had expired got 503 `unavailable`, which tells a client to try again, in place of 410 `view_expired`. With five copies of the
test and six busy loops on one core, 15 of the 20 runs that got as far as the read failed.

## Cause

One replica said that the commit had expired, so the gateway asked the other. That one lagged, and waited for the seal's fence until 10 ms before the
deadline. Its refusal would have let the first one through. But when it took more than those 10 ms to arrive, the request's own timer fired, and that
knew nothing of the first refusal.

## Fix

A call's caller can see that a replica has answered `Expired`, and reports that at the deadline if no other has answered. The gateway already did so
when the other was down or behind.

## Test

`an_expired_commit_is_reported_if_a_replica_that_lags_says_nothing_in_time` in the gateway. Under the same load, the cluster test got its 410 in all 9 runs
that reached the read. It now also checks the error's code.

## Cost

One small allocation for each call to a partition, not measured. The answer still waits for the deadline.

## What failed

Nothing was tried in vain. A wider margin on the shard was rejected on paper, since it only makes the race rarer.
