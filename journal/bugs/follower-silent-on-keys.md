# A follower did not report changes of the cluster key

## Found by
An independent test of the operator's tools.

## How it showed
Nodes logged that the keys had changed, or could not be read. A follower printed nothing, so a step of a rotation could not be confirmed there.

## Cause
Only a node started the logger.

## Fix
A follower logs audit events and errors to standard error.

## Test
None in the repository. The fix was checked on real processes.

## Cost
None.

## What failed
Nothing else was tried.
