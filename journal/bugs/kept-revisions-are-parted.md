# A Python writer parted a filing's revisions, and a rule deleted it

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** One call had revision 1, in a sealed docket by mistake, and the public revision 2. After an outage, the filing was deleted for ever. That was never released, but in 0.4.0 a cut between two batches did the same.

**Cause.** An answer names only the ids that lost, so the writer sent lower revisions ahead in a batch of their own.

**Fix.** Of one id's puts with one stamp, only the last of the highest revision is sent. The others count as saved once it is, and `discard` gives them back until then.

**Test.** `test_a_rule_never_meets_a_calls_old_revision_without_its_new_one`.

**Cost.** None.
