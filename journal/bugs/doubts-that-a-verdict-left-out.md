# A verdict left out doubts, so a settlement showed or sealed too much

## Found by
A tester (a model) of the first version of doubts, on real processes.

## How it showed, why, and the fix
| What happened | Cause | Fix |
| --- | --- | --- |
| A matching put that was in flight during a settlement was shown | It raised no doubt while another was open | Every put raises its own |
| Settling one rule's doubts showed another rule's match | A put kept one doubt of several | It keeps up to 16 |
| After an import of audit logs, a doubted filing was shown | The log had the veil and not the doubt | It has both |
| A seal passed in silence over a value in doubt that another doubt hid | Its check left doubted rows out | It lists them |
| Settling a value as sealed dropped its later correction | The veil had no values, so it covered the whole revision | It has the put's own. The correction is doubted, since the veil lists no drafts |
| Settling a value as sealed deleted later revisions that were being shown | The doubt reached less far than its delete | It covers all revisions |

## Test
`every_put_and_every_rule_has_a_doubt_of_its_own`, and two stories of the seals crate. The audit log and the seal's check have no test in the suite.

## Cost
A filing that keeps matching gets a doubt for each put. A higher revision no longer ends the doubt of a value.
