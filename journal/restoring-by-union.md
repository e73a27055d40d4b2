# Restores, imports and audit logs as one union

## The problem

Seals reached another cluster by four routes, each with its own rules: a restore, a follower, `seals import`, and an operator who
repeated the audit log by hand. A rule had no identity apart from its filter, and seals of one filter shared one record. So each route
guessed from clocks whether a lift came after a rule, and whether a seal came after a backup. Nine known bugs came from those guesses,
each with a test that was expected to fail. Six showed sealed content.

The restore was the worst. Its only tool was a delete, which would also have taken a correction of the same revision. So when a seal came
while it ran, it copied the correction from the old cluster over the sealed row. A copy could be sealed in its turn, and a second run could not
tell a copy from a writer's put. That took 349 lines, and could still stop with a question for the operator.

## The design

[Seals are now four sets that only grow](seals-as-facts.md), so every route unites them, and repeating one changes nothing.

- A restore veils a backup's row that a later order covers. It copies nothing from the old cluster, and deletes nothing of its own accord.
- A lift travels as the end of an order with a random id. `--remake-lifted` and `first_created` had been there to guess at that.
- An imported or restored rule only veils, so no option need say when the writers have caught up. `--caught-up` is gone, and so are the
  waits of 90 s for a replaced revision to expire.
- `seals import --audit-log` reads the same facts out of the gateways' logs.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When does a new cluster stay closed for its writers? | After every restore, and every import into an empty cluster. Or only if it has an ended order, or may lack seals | The second. Deletes and standing rules hide a replayed revision by themselves, so only an ended order can leak. The first would have stopped every existing restore script, to protect only against a seal that is made later |
| Should an ended order close a cluster that already serves? | Yes, while its writers are behind. Or never | Never. A routine import must not cause an outage, and such a cluster has shown those revisions already |
| How does a cluster know that a veil's stamp is comparable with its own? | Keep any stamp that is not in its future. Or name the cluster with each fact | Name it, and keep the list of ancestors. Two unrelated clusters both count from 1, so a stranger's stamp can lie in the past and hide a correction |
| Where do veils go in `GET /v1/seals`? | A new key, or the opaque `past_seals` | `past_seals`. A program written for 0.3.0 copies only the two keys that it knows, and would have dropped veils without a word |
| Is a covered row stored under its veil? | Always, or only if it was sealed at the backup | The second. It counts in BM25's statistics only if the old cluster held it. And an erasure turns a veiled row into a delete, which would hide a correction that had yet to arrive |
| What of a lift whose outcome the audit log lacks? | Apply it, ignore it, or leave out the rule too | Leave out both, and warn. Applying it may unseal a docket, and making the rule again would veil filings that were public |

## What needed care

- The first draft united a late rule, and then judged the restored rows. The new cluster's own sweep would have found them first, and taken each for its
  filing's latest version, which withholds the earlier revisions from receipts. So the rows are judged first, against the backup's copy of the orders.
- An export lists the standing orders, then the ends, and only then fixes the commits at which it lists deletes and veils. In the old order, a seal that
  ran during an export could leave its end in the file without its deletes.
- An import sends the standing orders last. Otherwise a rule in an audit log would sweep before its lift arrived.

## Limits

An imported order that has ended covers only what its own cluster had. A hold that was placed here before the import may keep a matching revision which had
expired there. Its filter is hashed, so the shards can't sweep for it, and nothing says whether that filing came before the seal. Repeating the seal here covers it.
