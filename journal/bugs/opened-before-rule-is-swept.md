# A cluster opened before a confirmed rule was swept

## The problem

A rule was made while a lost batch stopped the keyword index. Its request got 503, with "the seal is saved, and the cluster goes on with it".
The admin gave up the batch, confirmed the rules and opened the cluster, as the runbook says. Searches then showed a filing in the rule's docket for up to six seconds, in three runs of three.

A rule from before a loss is not swept until it is confirmed, because a lost commit may have lifted it. After that, only the gateways' watch took the sweep up, and that looks twice, 3 s apart.
The seal had never been acknowledged, so no promise was broken. But the admin had confirmed the rule, and a cluster is closed so that its seals hold before analysts return.

## The options

| Option | Verdict |
| --- | --- |
| Sweep when the rules are confirmed | A confirmation that failed halfway would still let the cluster open |
| Tell the admin to wait for `swept` | The runbook would be safe only if that step was remembered |
| Let `open` finish the sweeps, and answer 503 while any is left | Taken. The command already repeats a request that gets 503 |

`tests/bugs/fixed/opened_before_rule_is_swept.py` fails without the fix.
