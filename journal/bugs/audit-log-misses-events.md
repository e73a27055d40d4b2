# The audit log lacked deletes, holds that an erasure ended, and admins' reads

## Found by
Independent tests of disks, of rushes, and of seals under faults.

## How it showed
With the log's disk full, 196 of 200 acknowledged deletes were in no log, and nothing said so. A gateway that was killed left saved deletes
unnamed. A hold that an erasure ended looked as if it still stood, and exporting every seal left no trace.

## Cause
A failed write to standard error was ignored. An event was written only once its outcome was known. Erasures end holds on a log node,
which wrote no audit events, and only calls that change something had one.

## Fix
Lines that can't be written [wait in a queue](stalled-log-hangs-gateway.md). Each change is named before it is sent, and again with its outcome.
The erasure's leader records each hold. The check of an admin's key records every read that needs one.

## Test
`audit::` in the cluster tests, and `lines_wait_for_room_on_a_full_disk_up_to_a_bound`.

## Cost
The audit log is about twice as large. A node that is killed while its log is stuck still loses the queued lines: deletes must go on
with a full disk, so there is nowhere to put them.

## What failed
Giving the second event only a number and the outcome would have kept the log's size, but it would have broken programs that read ids
and outcome from one line.

A test of the runbook for a closed cluster then fell over an event that was true but misleading. Just after a lift, a gateway still screens by its
old rules, names a delete for ever, and logs it as `not saved`. The runbook said to repeat every delete, and now says to skip those.
If a put matches, the gateway also checks that its rules are current before it logs anything, at the cost of one call to the log. So only a lift in the moment after that
gives such an event: `backup::past_seals::the_audit_log_names_no_delete_by_a_rule_that_was_lifted`.
