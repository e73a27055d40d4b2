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
| Should an ended order close a cluster that already serves? | Yes, while its writers are behind. Or never | Only while it is still being filled, as below. A routine import must not cause an outage |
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

## What a second reading found

The runbooks were followed on real processes, with text and JSON logs of 0.3.0 and 0.4.0. With 300,000 filings, 306,003 deletes and 48,000 veils, a restore from a followed backup and the
audit log showed the same 173,999 filings as the old cluster. Sessions, cursors, holds, receipts and stamps kept their meaning through restarts. These things failed:

| What happened | Why | Now |
| --- | --- | --- |
| A restore of a restore never showed a correction. A seals file widened veils by the same test | The cluster in the middle had the veil but not yet the correction, so it passed the veil on as covering its whole revision | Only a cluster that can know says that a filing is uncorrected. It can't for a stranger's veil, for an ancestor's before an admin has confirmed the refill, or while its writers are behind |
| A receipt showed a sealed revision after a lift of unknown outcome | The rule and its end were both left out, though its sweep binds earlier receipts in either history | The end is imported under another id, so it lifts nothing. The command names the filter and fails until the rule stands |
| The rules in 0.3.0's logs were skipped without a word, so a later filing in such a docket was shown | Those logs have no order as a fact | A rule that nobody tried to lift is made again. One with more makings than known lifts is named, since lines of different gateways have no order |
| A compressed log among plain ones gave only a warning | It looked like the log of an idle gateway | A file with no line of a node is refused |

Reading the code showed two more. A hold could be placed while writers delivered again after a forced recovery, and would keep what they were about to replace. No closed cluster takes a hold now.
And one filing before `seals import` was enough to keep a new cluster open for the whole replay. These were weighed:

| Close on an import when | Why not |
| --- | --- |
| Any watermark lags by more than the retention | An old cluster that is kept for its receipts has stopped writers, and would close at each import and never open |
| A restore has not been confirmed | Writers without watermarks never confirm it, so an import months later would cause an outage |
| A writer's own watermark is older than the cluster or its restore | Chosen. But the opening makes all earlier commits unreadable, so a cluster with holds was left open. [That leaked](bugs/history-shown-under-an-ended-seal.md), and all three rows have been decided again |

## Limits

An imported order that has ended covers only what its own cluster had. A hold that was placed here before the import may keep a matching revision which had
expired there. Its filter is hashed, so the shards can't sweep for it, and nothing says whether that filing came before the seal. Repeating the seal here covers it.
