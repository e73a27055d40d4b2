# A rule misses a filing that a seal by other values had deleted

**Found by** a tester, a model, on real processes. It is open.

**How it shows.** A filing is deleted through revision 1 by its party, or by any seal of 0.4.0. A rule is then made for its docket. Revision 2 names another docket, and is shown.

**Cause.** The delete takes the filing's fields, and leaves traces only of the values that matched. 0.4.0 left none, so its deletes look like those by id.

**Two designs, neither built.** Traces of every value would outlast an erasure, and the hash of a name or a short number can be reversed by guessing.
Doubting each next revision that a rule can't rule out would withhold nearly every redaction in a cluster that has any rule.

**Test.** `tests/bugs/open/forever_after_seal_by_another_field.py` is expected to fail.
