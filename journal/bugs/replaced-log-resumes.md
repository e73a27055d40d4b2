# A replaced log confirms writes while the forced node is down

**Found by** a tester, a model, on 506b0334. It is open, and no fix was tried.

**How it shows.** Two voters freeze, the third is recovered and gets two new voters, and then goes down. The frozen ones wake, and their gateway confirms a delete that the cluster never gets. 0.4.0 does the same.

**Cause.** They greet only their old roster.

**Test.** None.
