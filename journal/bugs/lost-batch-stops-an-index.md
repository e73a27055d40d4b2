# After a forced recovery, one lost batch stopped its index for good

## Found by
An independent review of the code.

## How it showed
Three of five log nodes were lost while the shard had 79 writes to replay. The recovery succeeded, but 75 s later every search still got 503, and no
log mentioned a batch, in 4 runs of 4.

## Cause
A record is on every voter, and its batch on three log nodes. The recovery kept records whose batches were gone, and nothing could declare a batch
lost. The shard asked again for ever at `debug` level, and the new log nodes waited for the same batches before they would be ready.

## Fix
Before an index [resumes](../../docs/internals/forced-recovery.md), its leader reads every untrimmed batch from the survivors, and records those that
nobody has. Log nodes stop looking for them. A partition goes on from its furthest replica, which applies the rest without them, and replicas in any
other state copy that one. A shard that waits for a batch now warns.

## Test
`forced_recovery::commits_whose_batches_are_lost_stop_nothing`, with and without a replica that had applied them, and
`power_cuts_and_a_second_recovery_on_the_way_past_the_first_leave_the_replicas_agreeing`.

## Cost
The recovery reads the untrimmed log once. Views from the first commit with a lost batch on are refused, even if every shard had applied it.

## While the voters work
The same stop could follow [the loss of a zone](zone-holds-both-copies.md), or of two disks among five. The recovery was then refused, and the only way out was to stop four sound voters.

An admin can now list the batches that no running log node has, and give up exactly those. The gateway searches again first, so one that has turned up is kept. The index then resumes by the path above.
Skipping the batch in place would be simpler, but a replica that had applied it would then differ from its peers at the same commit. Leaving the cluster open was dropped too: no delete is lost, but
a lost put may have been a redaction, or the edit that took a filing into a sealed docket. The tests are `lost_batches` in the simulation.

## What failed
Two designs were dropped before any code. Cutting the log at the first lost batch and repeating the later batches in one new commit would name a batch in
two records, and trimming the first releases it. Comparing replicas by their stamps alone fails after a crash: one that has skipped a batch has the same
stamp as one that applied it. So it saves its basis first.
