# A put in a paused gateway deleted a later revision

**Found by** a tester, a model, on real processes.

**How it showed.** A gateway stopped for half a second while it judged a put under a rule. A public later revision was confirmed elsewhere. On waking, the gateway deleted the filing for ever.

**Cause, fix and cost** are those of [the overtaken put](overtaken-put-deletes-a-correction.md).

**Test.** `a_paused_put_under_a_rule_deletes_no_later_revision` pauses the gateway at 60 points. It failed without the fix.
