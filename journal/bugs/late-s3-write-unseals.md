# A write that S3 carried out late took a seal out of a backup

## Found by
An independent test of the operator's tools.

## How it showed
A mock kept one write of the seals file past its 30 s, and carried it out after a later run's. The restored cluster showed a sealed filing, in 3 runs of 3.

## Cause
The seals file was replaced without a condition, and a request that is given up may still land.

## Fix
Each write names the version that it replaces, with `If-Match`. If the store refuses that, a plain write follows, so stores without
conditional writes work as before.

## Test
`backup::outages::a_write_that_lands_late_takes_no_seal_out_of_the_backup`.

## Cost
One more read of the seals file each second.

## What failed
This does not order two followers of one backup. Each saves a whole state of its own, and the last one stands.
