# A call to withhold made every rule stop deleting

**Found by** a tester, a model, on real processes.

**How it showed.** A keyword writer was a minute behind. After `POST /v1/receipts/withhold` for another docket, a rule only veiled a new filing, and its next revision was shown.

**Cause.** The sequencer took any end or foreign order that had never stood there for an import, and noted that the cluster was being refilled.

**Fix.** Such a call is now `OrderChange::Record`, which begins no refill. So is `"imported": true` from a key that is no admin's.

**Test.** `seal_rules::doubts::no_call_of_a_write_key_weakens_a_rule_or_closes_the_cluster`.

**Cost.** One more kind of change in the sequencer's format 9. A refill that 0.4.0 began in this way lasts until the watermarks pass it.
