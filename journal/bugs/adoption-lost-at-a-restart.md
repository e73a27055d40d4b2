# A gateway that restarted just after a forced recovery had to be adopted again

**Found by** a model that read the command's code.

**How it showed.** A gateway with a slow disk lost power as `force-recovery` ended, and then did not join.

**Cause.** A node saved the new voters some time after it began to follow them. The command slept 1.5 s for that.

**Fix.** A shard or gateway saves the era in its file `era` before its heartbeats say that it follows. The command waits for those heartbeats from all that it has adopted.

**Test.** `one_log::a_gateway_with_a_slow_disk_has_saved_the_recovery_when_the_command_ends`.

**Cost.** A new file, of format 1. Most recoveries end 1.5 s sooner. One whose adopted node dies takes up to 12 s longer.
