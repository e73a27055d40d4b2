# Simulating the stories of seals and corrections

## The problem
[Stamps](stamps.md) and [veils](seals-as-facts.md) were chosen with a model that had no lag, cursors or faults. An [earlier design](bugs/rule-seals-what-a-correction-uses.md) had passed
the simulation and then failed on just those, because no load corrected a filing in a sealed docket while a replica lagged. The load `stories` does.

## The oracle
| Option | Verdict |
| --- | --- |
| Replay the calls in the model, and compare | Rejected on paper. A client can't know in which order overlapping calls took effect, or whether an unanswered one did |
| Ask `crates/base/seals` | Rejected on paper. It would agree with the cluster's mistakes |
| **Two bounds, from the docs: what must be hidden, and what may be** | Chosen. Three of four rounds of a story overlap no calls, so the bounds are mostly close |

Where they are apart, two comparisons need no oracle. One replica alone must answer as the fleet did, and a new cluster that imports the seals must show what the old one shows.

A wrong guess: the second comparison failed in nearly every seed at first, which looked like a fault in the export. The new cluster had been started from the same seed,
so it had the old one's id and trusted its stamps.

## Taking the fixes out
[The patch](simulated-stories.patch) lets the variable `WITHOUT` name a fix to leave out. These are seeds 1 to 10, which all pass with every fix.

| Left out | Seeds that fail | Usually with |
| --- | --- | --- |
| A batch's own stamp | 10 | A correction is undone |
| Sweeping replaced revisions | 10 | A sealed text is shown |
| Dropping the stamps of a stranger's veils | 10 | The importing cluster differs |
| Judging a row that is published after its veil | 9 | A sealed text is shown |
| Noting veils ahead of applying | 4 | A sealed text is shown |
| Saving veils in segments | 3 | A sealed text is shown |
| Ignoring a matching put that has already lost | 3 | A public filing is hidden, or a sealed one shown |
| Taking over a stopped sweep | 1 | A sealed text is shown |
| Ended orders bind receipts | 0, nor 30 more | |
| Erasing rows that only a veil seals | 0, nor five more seeds with an erasure | |
| Widening an exported veil | 0 | |
| Dropping the cache of sealed rows when vectors return | 0 | |

So the last four were missed, until [scenes](#scenes) were added. The new cluster got every put, which made a widened veil needless. The check of erasures sampled four of all sealed puts,
of which few are under a veil alone. Those now get a sample of their own, but it was empty in the three seeds that were tried.

## The bug that it led to
With late copies no longer ignored, one seed showed a filing that a rule should have deleted for ever. The copy had come between the rule and its sweep, and left a veil, and a sweep passes over
what is veiled. The real code had the same hole for a *correction* in that window, if it kept the revision and the docket. An edit that dropped the docket then showed the filing,
though it would have stayed sealed had the correction come a moment earlier or later. The oracle had excused it as a race.

Such a put now gets the sweep's verdict, and the oracle requires that. The test is a story in `crates/base/seals`.

## A late copy deleted a filing
Seed 70004 hid a public correction, and the oracle was right. Under one revision, the filing had been put in docket D and then in F. Both had rules, so both puts were veiled and neither was stored.
A copy of the put in D then came during a seal of D through revision 2. It was newer than the row that the index held, so it counted as the filing's latest, and the filing was deleted through revision 2.

A veil now stands for the put that left it: a matching put that it covers, and whose version is no higher, changes nothing. The same slip also let a copy delete the vectors that a correction
would have used, or leave a veil for a docket that the filing had left.

| Other option | Why not |
| --- | --- |
| Let no covered put delete, even a newer one | A new put in the docket does match now, and the operator asked for its delete |
| Compare versions alone | Two different puts can both have stamp 0, and one of them may be public |

The failure's message listed no copies, so the store was the first suspect. It now says until when a put's copies came.

## Runs
2,000 seeds of `stories` passed before that fix and the stricter oracle, and 21 after them. A seed costs about 4 s of CPU on a crowded machine.
Each older load passed 200 new seeds. No run has a restore, which needs HTTP, or a put without a stamp under faults.

After the fix for late copies, seeds 71000 to 72999 gave no wrong answer. In seed 72930 an erasure had not finished after 240 s, because the log nodes kept their batches.
Both replicas of one partition had moved to new addresses, and were ready. Later commits changed that seed's course, but a story with those two moves stalled in the same way:
trimming [counted the dead addresses' zones](bugs/zone-holds-both-copies.md), and waited for a copy in a second one.

## Scenes
More seeds would not have found the four that were missed, since each needs a long run of particular steps. [Scripted scenes](../crates/tools/sim/src/stories/scenes.rs) now take those steps amid the faults.
The oracle did not change. The patch is up to date for this code, and these are seeds 1 to 10 again, or 10, 20 and 30 where an erasure is needed.

| Left out | Seeds that fail | What finds it |
| --- | --- | --- |
| Ended orders bind receipts | 5 | Four filings are cited, replaced and left to expire before the seal. With one filing, only one or two seeds failed |
| Erasing rows that only a veil seals | 2 of 3 | Two filings are veiled before the erasure, and one is corrected |
| Widening an exported veil | 7 | The new cluster gets only the public texts of a filing that is wholly sealed |
| Dropping the cache of sealed rows when vectors return | 2, the only two with a crowd | A veiled filing is corrected among 18,000 sealed vectors |
| New: sparing vectors that a correction uses | 3 of 3 | The corrected one of those two. The ending now delivers again only the vectors that an erasure had a right to remove |
| Ignoring a matching put that has already lost | 7 | Late copies are sent during a sweep. Without this scene, no seed found it any more |

The other seven, in the first table's order, fail in 10, 10, 10, 8, 2, 5 and 2 seeds. A stranger's stamps now meet a second guard, against stamps from the future, so the patch takes out both.

A wrong guess: the first crowd had 800 vectors, and found nothing. Only a search under a codebook fills that cache, and a codebook takes 16,384 rows.

With every fix in, seeds 0 to 149 pass. The suite's six take 53 s of CPU, against 35 before.

Keeping texts back from the new cluster had lost a check: that an import hides the texts in the sealed dockets themselves. So the ending now fills a second new cluster, with every text.

## A restart hid a correction
Seeds 910065, 910134 and 910281 hid the corrected filing of the crowd, and the oracle was right. Dense searches leave a set of sealed rows with each segment, for later ones to skip.
That set is void once a text has followed a veil, and the store knew of such texts only from publishing them. A reopened store reads its rows first and its veils afterwards, so it knew of none.
A search of a hold from between the veil and the correction then put the vector in the set, and searches of newer views skipped it.

Noting a veil now also notes any later text of its filing. In one build, the three seeds fail without that and pass with it. The test is
`a_search_of_an_old_view_after_a_restart_hides_no_correction_from_later_views` in the store.

## Catching up over a thin link
In seed 910358 a restarted shard had to get the crowd over 1.5 Mbit/s. Its peers received about 3 MB in all, or 16 s of that link. It took 62 s, and the limit is 60. No answer was wrong.

It received 3.4 MB of batches where its peers needed 2.0. For most of that minute no answer to a heartbeat came in time, and it made 7,000 `Ask` calls, where a peer made 10.
So the link seems to fill with second copies and with replies to abandoned calls. Which of the two starts it was not traced.

`a_restarted_shard_gets_many_batches_from_five_log_nodes` in `thin_links` had the same symptom until [its fix](bugs/hedges-fill-a-thin-link.md). With six batches, one run each:

| Link | Batches in all | The link's time | Ready after |
| --- | --- | --- | --- |
| 1.5 Mbit/s | 900 KB | 4.8 s | 5.6 s |
| 1 Mbit/s | 900 KB | 7.2 s | 9.0 s |
| 0.7 Mbit/s | 125 KB | 1.4 s | 7.0 s |
| 0.5 Mbit/s | 125 KB | 2.0 s | 11.9 s |
| 0.5 Mbit/s, as in the test | 250 KB | 4.0 s | Not within 24 s |
