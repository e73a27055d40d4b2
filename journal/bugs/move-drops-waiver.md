# The runbooks for a new cluster left out waivers

**Found by** an independent test that followed "More partitions" as written.

**How it showed.** The old cluster had a waiver. Once searches went to the new one, all those with a staleness limit were refused.

**Cause.** Backups carry no waiver, and no step said to make it again.

**Fix.** The runbooks for a move, a new model and a closed cluster now check `staleness missing` before searches return. The program is unchanged.

**Test.** None: the fault was in the text. The script that showed it passes with the new step.
