# A follower took a rule out of its backup

**Found by** a tester, a model, on real processes.

**How it showed.** All nodes returned with disks from before a rule. The next round of `backup follow` removed the rule, and a cluster restored from that backup showed the sealed docket's new filings.

**Cause.** The follower kept a rule that the cluster lacked only if it had seen a forced recovery.

**Fix.** That condition is gone. A rule leaves the backup when the cluster has its end.
A second tester showed that a call to withhold receipts' hits passed for that end, so now only an end with the rule's own id counts.
A row of `a_forced_recovery_takes_no_rule_or_lift_out_of_a_backup` asked for the old guess, and asks for this instead.

**Test.** `a_rule_stays_in_the_backup_when_the_cluster_returns_without_it` failed without the fix.

**Cost.** 0.2.0 kept no record of a lift. A backup that missed such a lift now keeps the rule, and `verify` names it.
So does one whose lost rule was made anew and lifted, both between two rounds.
