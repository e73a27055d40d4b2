# With no gateway running, a restore opened the cluster before a late rule was swept

**Found by** a tester, a model, on e40569fe.

**How it showed.** A docket was sealed on the old cluster during a restore. A gateway that started afterwards showed its unredacted text for six seconds.

**Cause.** Rows that had landed before a standing rule were left to the gateways' sweep, and no gateway counted as nothing left to sweep.

**Fix.** The restore tests those rows itself, as it did for ended orders.

**Test.** `backup::meanwhile::a_rule_from_meanwhile_binds_before_any_gateway_has_swept_for_it`.

**Cost.** One pass over the fields, if the rules changed during the restore or the cluster had rows before.
