# An imported rule was not checked

**Found by** a tester, a model, on real processes.

**How it showed.** `POST /v1/seals` saved a rule with a condition that is only for searches. Each listing of the rules then aborted its gateway.

**Cause.** A fact was trusted once its checksum was right.

**Fix.** Reading a fact also checks its filter, its revision and its id. Files, audit logs and the route all read facts in that one way.

**Test.** `a_fact_that_no_cluster_could_make_is_refused_despite_its_checksum`.

**Cost.** None. A cluster that has saved such a rule already is not mended.
