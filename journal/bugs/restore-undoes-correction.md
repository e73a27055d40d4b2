# A restore put the backup's text over an acknowledged correction

## Found by
An independent test of the known issues.

## How it showed
A restore was killed, a writer corrected a filing at the same revision, and the restore was run again. It exited with 0, and the
old text was back, in 3 runs of 3. A write during an unbroken restore was undone in the same way.

## Cause
Of two puts with one revision the later wins, and a restore's puts counted as late though their content is old.

## Fix
A restore's batches have a format number of their own. Shards drop such a put if they hold its revision, and within a commit they
take it before the others. So the writer's put wins in any order.

## Test
`backup::meanwhile::a_restore_replaces_nothing_that_a_writer_has_put_at_the_same_revision`.

## Cost
Batch format 2, which only a restore writes, and one more look-up for each restored put.

## What failed
Two plans were dropped unbuilt. Refusing puts until the restore ends would stop the writers for hours. Having the restore skip
what the cluster holds leaves the time between its look and its write.

The tie can't be decided after a commit's best put is picked, either. A new codebook moves dense rows as puts of the held revision,
and a restored put would push such a move aside before being dropped itself.
