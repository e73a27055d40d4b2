# A write that S3 carried out late took a seal out of a backup

## Found by
An independent test of the operator's tools.

## How it showed
A mock kept one write of the seals file past its 30 s, and carried it out after a later run's. The restored cluster showed a sealed filing, in 3 runs of 3.

## Cause
The seals file was replaced without a condition, and a request that is given up may still land.

## Fix
Each write names the version that it replaces, with `If-Match`, or says with `If-None-Match` that there is none. After a failure it reads the
version again and retries. A plain write follows only the answer `NotImplemented`, from a store that has taken no conditional write in this run.

## Test
`backup::outages::a_write_that_lands_late_takes_no_seal_out_of_the_backup`.

## Cost
One more read of the seals file each second.

## What failed
The first fix sent a plain write after any failure of the conditional one. That dropped the guard just when the store was in trouble, which is
when writes come late: three answers of 503 were enough. `a_follower_sits_out_every_kind_of_refusal` now checks for it.

Refusing stores without conditional writes would be safer still. It was not chosen, since their users would have no follower at all.

This does not order two followers of one backup. Each saves a whole state of its own, and the last one stands.
