# A change of leader expired a commit that a search had just been given

## Found by
An independent test of the fix for lagging partitions.

## How it showed
A partition caught up from 75 s behind. The index's leader was killed, and a cursor that was seconds old got 410.

## Cause
A new leader has no samples of where searches were pinned, and assumed that the lag had always been what it was now.

## Fix
For its first retention period it assumes the longest lag, so the floor stays where it is.

## Test
`a_new_leader_expires_nothing_that_searches_may_have_been_given_just_before`.

## Cost
After an election, expiry pauses for up to one retention period.

## What failed
Carrying on the last leader's longer retention would have missed a partition that was 30 s behind and had just caught up:
the floor had not been held back yet, and still must be.
