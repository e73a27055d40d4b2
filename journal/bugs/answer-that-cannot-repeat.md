# Some answers could not be repeated, and did not say so

**Found by** a model that read the docs and this journal for open limits. The first row was only reasoned.

| How it would show | Cause | Fix |
| --- | --- | --- |
| A search just after an upgrade gave other hits when repeated with `at` | It had the new grammar at an old commit | A search without `at` waits for a commit of this release |
| A search by vectors under a hold from before 0.4.0 differed from its record | Blank token vectors, a split or many seals | It has the warning `may_differ` |

**Test.** A unit test in `earlier_holds.rs`, and `earlier_readings.rs` among the cluster's tests.

**Cost.** Each gateway's first search asks the keyword index's leader which commits are old. That replaces a guess at which texts have two readings.

**What remains.**

- A held dense search of this release becomes exact if seals leave it short, and does not say so. Saying it would tell that sealed filings lie near the caller's vector.
- The log does not tell commits of 0.2.0 from those of 0.3.0, so a text that 0.3.0 read in a new way has no warning under a hold of 0.2.0.
- `left_out` can differ across a split.
- A session with a lost commit is accepted once a client has merged it with a later one. The result is that later session itself, so no gateway can tell them apart.
