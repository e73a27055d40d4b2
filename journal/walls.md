# Walls

## The problem

Every search key read everything, and nothing recorded it. A buyer's trial put a proxy in front that added a filter. `GET /v1/documents`, `read`, a colleague's
receipt and a filter's warning all passed it. The targets were that a leak be hard to write, and that a wall which hides 1% cost a search under 10%.

## Where the wall goes

| Option | Verdict |
| --- | --- |
| The gateway adds it to each request's filter | Not built. Over half of the calls have no filter, and each new one would have to remember. It would also make every dense search a filtered one, which reads whole sketches and tests keyword rows |
| A field of each request | Not built. The same forgetting |
| A thread-local, as the level is | Not built. It has a default |
| In the envelope of every call. Only a scoped store can pin a view, and its reader hides rows in the few places that judge a document | Chosen. A call for token scores was added within the hour. It had to take a scope to compile, and applied the wall |

The reads for the cluster's own work refuse a wall. One ignores it on purpose: the standings of a receipt's hits, since a walled answer there would read as "not sealed".

The store keeps unscoped shorthands for its tests. A shard's calls can't reach them, since the scoped methods of the same names hide them.

## In the stages

A wall is put to each segment once, and kept. The stages then test only the documents that they would take, by one bit for each ordinal. That is slow if much is hidden,
so past a quarter the wall also joins the filter.

That choice depends on a replica's dead rows, so it must change no answer. Two things in the dense stage did depend on having a filter: how a sketch is weighed, and whether
few matches are scored exactly. Both now go by the search's own conditions. So a walled document is to a dense pass what a lagging one is. The test of partitionings mixes
both ways among its partitions, and gets the same bits.

One partition of a million passages of real text, at rest, with the workload's searches. Thread CPU of prepare, gather and fetch, with the walls in turns of 200 searches, on a busy machine:

    cargo bench -p tidemark-store --bench partition -- DIR --documents 1000000 --opinions OPINIONS --walls --searches 2400 --recall 400

| The wall hides | Cost by dates, at first | By dates | By courts | By whole opinions | Least mean recall, unfiltered |
| --- | --- | --- | --- | --- | --- |
| Nothing (1.0-1.2 ms) | 1 | 1 | 1 | 1 | 0.977 |
| 1% | 1.04 | 1.04-1.08 | 1.03-1.07 | 1.05 | 0.977 |
| 10% | 2.21 | 1.06-1.08 | 1.03-1.07 | 1.06 | 0.976 |
| 50% | 5.53 | 2.3-2.4 | 1.9-2.1 | 1.5 | 0.974 |
| 90% | 5.35 | 3.3-3.4 | | 2.5 | 0.981 |
| 99% | 1.00 | 0.97-1.05 | | 1.10 | 0.989 |
| 99.9% | 0.73 | 0.73-0.77 | | 0.80 | 0.998 |

Ranges are of three runs. Searches with filters of their own had a recall of 0.985 or more.

**The wrong guess** is in the first column. I took the share of all rows that a wall hides to decide its cost. It is the share of the rows *that the search's filter passes*. A search for
years behind the wall judged each of their filings in turn. That is also how someone would probe for a matter, and the time told its size. Now 64 hidden rows are put to the filter, and if most
of what it passes is hidden, the two become one counted set.

Walls that hide 50-90% still cost two or three times as much. The table of cells has no tags for a `$not`, and the hidden rows are scored before they are tested.

A caller with no wall pays one byte in each call, and a test for null for each document that a stage takes. Against a build without those tests, on 200,000 passages,
ten pairs of runs side by side had means of 535 and 527 µs, with a spread of 480-625 in both. Four earlier pairs gave 1.03-1.18, but only one side's folder was a fresh copy.

## What still shows

The contract leaves BM25's statistics to the cluster. They tell more than I first wrote in the guide: the legal ranking weighs a passage by the rarity of all the query's words, so a score
shows whether *any* filing has a word. Statistics for each wall would take a tally for each.

The twin test met them too, in one of its first 28 histories: other titles were the `similar_name`s. It then ignored that reason, and all scores and orders, so nobody knew whether the statistics were the only cause.
Now the twin has a sealed decoy with the words of each walled text, which gives it the same statistics and nothing else. Scores, orders and `similar_name` then agree to the bit. So a name's weights show no more than scores do.

Thinking through receipts found two leaks that no hit's fields cover. A receipt of `like` or `cites` names its filing, and its hits describe that. And `left_out` counts the issuer's filings.
A receipt now has a mark of its wall, and both are withheld behind any other.

A model that wrote none of it then tried 276 requests as a walled user, and found one more. `at` may mix commits. With an old hold's keyword commit, from before a filing went behind the wall, and today's vector commits,
four searches gave back a walled revision's whole vector.

| Option | Verdict |
| --- | --- |
| Also test the newest text | It differs between replicas, so pages would not repeat |
| Refuse an `at` whose commits are far apart | An honest view from just after an outage could not be repeated |
| Always require one revision | Every edit would make its filing vanish for a moment |
| Require it if the view's commits are over 15 s apart | Chosen at first. It follows from the commits alone. The vectors from around a move can still show, unless the move deletes the old revision |

A second model confirmed the case of a correction, at any distance. A shard forgets when a row was born, so in such a view the older row must now still stand at the view's seals.
Those are the same on every replica. Testing the wall at the seals too would miss a filing that leaves the wall, and a cursor's seals may have no rows left.
The price is that a walled caller who repeats a view from an outage loses the filings that have changed since.

## Which vectors a text vouches for

The 15 s rule left two bugs. A caller could pick commits 14 s apart, and an honest view from an outage lost filings as they changed. The second came from asking what happened *after* the view.
So the new rule may use only the view's own rows and commits.

| Option | Verdict |
| --- | --- |
| Test the text of the vectors' own revision | If the vectors are ahead, it has not come. If they lag, a merge drops it a minute later, and a hold would lose the filing. Only `read` does this, since it names no keyword commit |
| Keep in each row since which revision its fields are the same | Every edit would pay for a comparison, a skipped revision is still unknown, and most edits change a date |
| Require one revision, and hide the filing otherwise | A stalled encoder would silently hide every edited filing |
| Require one revision, and count the filing in `left_out` otherwise | Chosen. It is what a twin that never had the other revision says. An edit in transit is now left out behind a wall, which I had rejected before. No rule can show it: vectors that come first look the same whether or not their text will be walled |

That leaves corrections, which keep their revision. The cluster can't know which draft a vector was made from.

| Option | Verdict |
| --- | --- |
| Hide a pair if one half has been replaced since | The old rule's second bug |
| Count each index's corrections, and require equal counts | A new model's vectors, or a mended typo, would hide a filing for good. And two unrelated corrections make the counts equal again |
| Let a walled caller name only commits that were the newest together | Nobody knows that of a hold, and an admin's holds are not such |
| Keep the time of a row's correction, and hide a pair if that is after the other half's commit | Chosen. It takes 10 bytes for a corrected row, and nothing for others. A patch is no correction, since its vectors are of the same text |

My first draft applied that test to lists too. But time alone ends it, so a saved search would have missed a filing that came back without being new. It now binds only what scores or reads vectors.
Such a search leaves a corrected filing out until the other indexes commit again, within 250 ms.

**What has no fix.** Take a draft that passes, and then new vectors of its revision. They may be the same text under a new model, or the first half of a correction into a walled matter. The messages are the same,
so a rule that shows the first shows the second, until the text comes. The same goes for a text that is corrected out of the wall before its vectors are, which looks like a mended typo.
And a revision's first vectors are taken for those of all its drafts. Dating them too would hide each new filing from the very session that wrote it. A move that takes a new revision has none of these.

**What I missed.** A tester upgraded a cluster that had holds. Corrections by the earlier program have no times, so those holds pair any drafts of one revision, which the 15 s rule had mostly hidden. An old row does not say whether it is a correction.

| Option | Verdict |
| --- | --- |
| Have a shard distrust rows or commits of earlier releases | It can't tell them. A record does not say whether 0.5.0 or 0.6.0 made it, and merges lose a file's format. That takes a new message or file |
| Refuse a walled caller any view with a commit from before the upgrade | Chosen. Each sequencer already reports its last such commit in every barrier. It also refuses searches of text alone, which would be safe |
| That, and nothing more | Not enough. A read of vectors at a *new* commit takes the last kept text of their revision. If the walled draft's text has expired, that is an old hold's open draft |
| Also refuse walled reads of vectors by id while such a hold remains | Chosen. It lists the holds for each such read, and only in an upgraded cluster |

A view after the upgrade pairs old rows as they last stood, and a restore keeps one view and no holds. So either can pair two drafts only if it caught half of a correction, as above.
`like` still reads vectors, since its text has their revision. It can reach an old hold's text only if a correction took the filing out of the wall and kept its revision, and the caller holds vector commits from before that.
These last three points are reasoned, not tested.

With 400,000 passages, walls that hide 1% now cost 1.02-1.06, and the least mean recall at 1%, 50% and 99% is 0.981, 0.982 and 0.995. That is one run, on a busy machine.

Following the vectors found three more bugs:

- A colleague's receipt showed the number and scores of a walled revision's vectors, beside a text that passed. Such a hit is now withheld.
- A receipt of `like` or `cites` tested today's fields of its filing. Once that left the wall, the hits described its walled text. The receipt now keeps the fields.
- Where token scores take a round of their own, the gather did not know that any would follow. So blank token vectors were not left out, for any caller, and a shard that was short of memory changed the answer.

## The record of reads

The logger makes its caller wait for one write a line, so these events go round it. Two gateways of one cluster took the same searches at the same time, one with `--audit-reads` and its log on a disk.
The figures are its CPU for a search over the other's, which was 430-1,100 µs:

| Searches a second | Rounds at least 4 ms apart | 12 ms, and for 250 ms after any shared one |
| --- | --- | --- |
| 100 | | 1.21 |
| 300 | 1.25 | 1.09 |
| 700 | | 1.01, 1.00 |
| About 1,000 | 1.13, 1.10 | 1.01 |

A round's write and sync take about 0.3 ms of CPU, which at 700 a second is 7%. The gateway gains most of that back, probably since its answers then leave together. The price is 10 ms at the median.
Answering after the write, and syncing later, would cost no time. But a power cut could then lose the record of an answer that was sent.

The wait comes after staleness is judged, so the gate adds it to the answer's figures and checks the limit again.

That still missed 10% at 100 searches a second, where a round served one or two reads. A write and a sync took 228 µs of CPU on ext4 and 1,634 on tmpfs. Without the `fallocate` that each sync made, they take 166 and 16.
By itself that gained nothing that showed on ext4, since waking three threads costs as much again. So more reads must share a round. These ran as above, with random arrivals, a log on ext4, and a load of 90-230 on 32 cores:

| Searches a second | Before | No `fallocate`, 12 ms | Then until 6 reads or 30 ms | 6 or 50 ms | 8 or 50 ms, chosen |
| --- | --- | --- | --- | --- | --- |
| 30 | 1.17 | 1.24 | 1.25 | 1.26 | 1.15 |
| 100 | 1.21, 1.19, 1.17 | 1.24 | 1.11 | 1.07 | 1.05, 1.06, 1.03 |
| 300 | 1.11, 1.15, 1.08 | 1.16 | 1.10 | 1.11 | 1.09, 1.10, 1.08 |
| Added to the median at 100 | 11 ms | 9 ms | 18 ms | 25 ms | 30 ms |

The middle three columns are of one run, and the outer two of others. At 300 a second, half of what is left is outside the log's threads. At 30 a read is mostly alone and pays for a whole sync, which is 1% of a core.
It is a poor trade for whoever has cores to spare: 20 ms of each read buy 2% of a core, and a script with two to seven reads in flight waits 50 ms for each. `MOST_PAUSE` at 12 ms undoes it.
