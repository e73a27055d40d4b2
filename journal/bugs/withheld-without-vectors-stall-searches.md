# Withheld filings with no vectors stalled all searches

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** After 200,000 withheld texts arrived, which `encode` rightly gave no vectors, a shard used 5 cores in place of 0.2 and shed nine searches in ten.

**Cause.** Gaps knew nothing of doubts. Those of withheld filings stayed open, and every view locked and rejected each one.

**Fix.** A doubt closes the gaps that it hides, and a release opens them again. See [gaps for every cut](../gaps-for-every-cut.md).

**Test.** `withheld_filings_without_vectors_are_passed_over_until_they_are_released`. The test of every view of short histories now also fails on any surplus lead.

**Cost.** Noting a doubt or a release goes through that filing's remembered versions.
