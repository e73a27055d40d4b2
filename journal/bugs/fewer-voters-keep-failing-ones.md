# Going down to three voters kept two whose disks failed

## Found by
A tester, a model, on f1e64cc4. It came with the fix for [crowded voters](five-voters-crowd-one-zone.md), and e40569fe does not have it.

## How it showed
Five voters were in the zones a, a, a, b and c, and the disks in b and c failed. `admin voters 3` was accepted, and no write was confirmed after it.

## Cause
Zones had been put before readiness in the choice of those that leave, so two working voters went.

## Fix
Voters that are not ready leave first, for as long as they could be a majority of those that stay.

## Test
`plan::tests::zones::fewer_voters_keep_a_ready_majority_before_they_keep_their_zones`.

## Cost
Such a cluster ends with most of its voters in one zone, which the status names.
