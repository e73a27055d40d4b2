# An erasure left the id of a filing that had been in doubt

**Found by** a tester, a model, on real processes.

**How it showed.** After `seals settle --sealed` and `erase --wait`, a shard's keyword file still had the id.

**Cause.** A doubt has its filing's id for the admin's list, and merges copy doubts as they are.

**Fix.** An erasure rewrites each file in which a doubt that is settled, or whose filing is deleted, still has an id.

**Test.** `an_erasure_leaves_an_id_only_in_an_open_doubt`, and `tests/bugs/fixed/erasure_leaves_doubted_id.py`.

**Cost.** An erasure reads each keyword file's list of facts, and may rewrite a file that has no sealed row.
