# One passing refusal from S3 ended the follower

## Found by
An independent test of what the code assumes of its surroundings.

## How it showed
A mock answered one write with 409 `OperationAborted`, or 403 `RequestTimeTooSkewed`. `backup follow` exited at once, so later seals
missed the backup.

## Cause
Only the library's catch-all error was tried again, and it gives 401, 403 and 409 kinds of their own.

## Fix
Once S3 has answered at all, every failure but a missing file is tried again until `--timeout`.

## Test
`backup::outages::a_follower_sits_out_every_kind_of_refusal`.

## Cost
Credentials that may read but not write are reported only after `--timeout`.

## What failed
Nothing else was tried.
