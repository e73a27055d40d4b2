# One outside check, and what it found

## The problem

`tests/outside` had a driver and a judge for 60 documents, and another pair for 60,000. Each made checks that the other
lacked, neither knew of receipts or seal rules, and no script ran them.

## The choice

One driver keeps both populations in one cluster: sixty busy documents that searches reach by a filter, and a bulk of any
size. A batch is recorded as triples of document, put and delete, so late and repeated deliveries need no shared seed. The
small pair's mode for a cluster with other users went, since it had to guess the BM25 statistics and `tidemark check` covers it.

A seal rule deletes at a commit that no client is told. The judge treats it as a batch of unknown outcome, which has landed
by the `deletes_through` of the next answer.

## Runs

These were debug builds of d397996 on a busy 32-core machine, with their data in memory. Each lasted seven minutes.

| | 3 voters, 6 shards, 50,000 documents | 5 voters, 7 shards, 2,000 documents |
| --- | --- | --- |
| Kills; pauses | 5; 3 | 5; 4 |
| Partitions, some one-way; slow links | 7; 2 | 6; 2 |
| Empty, old, damaged or swapped disks; cloned voters | 14; 2 | 14; 1 |
| Changes of the clocks, by up to a minute | 0 | 15 |
| Searches and pages judged; receipts reopened | 10,589; 2,505 | 9,991; 2,372 |
| Acknowledged batches | 8,365 | 7,163 |
| Wrong hits, or acknowledged writes lost | 0 | 0 |
| Stages whose staleness was overstated by over 1 s | 4 of 11,930 | Not judged |

The four came from requests that had waited out a 5 s cut of their gateway: 10,963 ms where 5,715 was true. A gateway waited
for a tight measure only during a request's first second. The first response was wrong: it documented the limit, and had the judge
hold only prompt answers to the bound. b286e88 gave that wait its own second, except in a request's last 500 ms. With the judge
restored, 130 s of cuts (`--faults cut_many --seed 42`) still showed 2 stages in 5,183, both answered after more than 1.5 s of their 2 s.
Since f6be576 such a request waits or gets 503, and the same run showed none in 5,178. That wait was still bounded by half of the
timeout, for fear of refusing every request on a link that is always slow, and it ended 400 ms after the cut even if no commit had come. Both left
overstated answers. The bound went once the doubt was measured properly: from the last barrier that lacked the commit to the commit's own time, and not to
the barrier that showed it. A slow link does not lengthen that.

A release build with the first speed work (batched gateways, sketches, the log's archive) passed 4.2 million checks in seven minutes of faults
and wrong clocks.

## Upgrades at size

`upgrade.py` replaced nodes one by one, so it went with rolling upgrades. The frozen cluster that took its place has 34,000 documents, and
does not wait for a new codebook. So the script was run once more, changed to stop all nodes together, from 2dc3b9e to d65d08c with 100,000
documents. It replayed 1,200 held searches on each replica alone, before and after the new program trained a codebook. None of 7,200 differed.

## What the runs missed

A script outside the runs found the one loss. A copy of a shard's folder, started with the original's `--advertise` while the
original was down, reported checkpoints that let the log be trimmed. The original could then never catch up, with no disk lost.
Clones had been handled for voters alone. The map's leader calls each new process back before it counts its checkpoints.
A shard could have called its own address instead, but it cannot tell an original that is down from a router that lets no machine call itself.

## Erasures, listings and a new key

An erasure gives each index the deletes that only the others had, at commits that no client is told. In the keyword index that changes every BM25
score, so the judge has to know the commit. There were three ways to handle it.

| Option | Outcome |
| --- | --- |
| Treat the deletes as a batch of unknown outcome, like a seal rule's | Not tried. Nobody knows how the deletes are split into batches, and the judge tries every subset |
| Leave answers unjudged while an erasure deletes | It gives up the answers most likely to be wrong |
| Find the commits by reading with `at`, and require that each delete is one that some client sent | Chosen. It takes about ten small reads and two large ones for each commit |

For traces, each revision got a word and a field value of its own. One search of a node's files then covers every sealed revision of the run, not a
few planted ones. A search made before the first erasure ends must find them. When such a search of one shard was passed off as a later one, the judge
reported 230 fields, 230 words and 122 ids.

The first trial, on a build from before 2e121ae, found an erasure that took four minutes. All nodes had been killed while it was expiring, and two log nodes then waited
for their batches to expire at the idle pace of 8 commits a second. I reported it as a new fault before I saw that the commit which hurries them had
missed that build by minutes. The judge has had a check since then that the last erasure finishes, and that history fails it.

### `tidemark check` beside an erasure

With an erasure every 10 s, `tidemark check` reported 2,496 violations in 5,557 answers, all false. The first repair came from reading its source: every delete goes to every
index, so an erasure can only make one early, and a failure is excused if such a delete was in flight. That was wrong. The check's receipts are sealed in one index and
put in another, for good. So a delete was always in flight, and after an erasure every failure would have been excused. Only running the old program showed the receipts in its report.

The check takes new receipts after an erasure, and deletes the old ones everywhere. Two more guesses failed in the new test, where one write in seven has an unknown outcome.
Taking a batch whose receipt was erased as lost gave 4 false alarms, when it landed 700 ms later. Taking it as landed gave 1, for a seal that only that batch had. It counts as landed within
6 s, which go unjudged, and its seals are sent again. The same 70 s with six erasures then had no violation, and 14 answers unjudged of 5,813.

### On real machines

The driver ran on a twelfth machine, and the faults were caused by hand, so its history was judged as on one machine. One shard stayed down for 30 s because the script
restarted it before the killed process had released its port. Thirty-one examples of lists of sections, reporters' names and running headers from the query manual were
tried once on a small cluster, without faults, and all matched as documented.

## After the last fixes

Three changes to the nodes followed 255d95b: turns measured in CPU time, a receipt's era, and one error's wording. The check ran once more on a development
build with those, for 400 s on one machine (`--seed 48 --erase-after 20 --documents 20000 --changes 200`). It found no violation in 5.2 million checks over 34 faults.

## An independent record of 72ac674

A tester who wrote none of the code recorded clients under faults on one machine, with a checker of its own. It caught all 11 kinds of planted lie.

| Load | Runs | Faults | Requests | Checks |
| --- | --- | --- | --- | --- |
| An exact model of every commit | 10 | 283 | 355,911 | 36 million |
| The Python client and the commands, some killed and run again | 4 | 69 | 38,569 | 22,967 |
| Forced recoveries under load | 2 | 23 | 34,081 | 1.2 million |

The longest run took half an hour, with three replicas and up to 72,000 documents. The faults included power cuts that drop unsynced writes, frozen and failing disks, and disks rolled back by seconds.
No run lost an acknowledged write or showed sealed content. Three found that a restore withheld a public hit from a receipt.

In the long run, half the answers were not checked for scores, order or counts, since the model could not tell which of two puts of one revision had won. Upgrades, models, S3, real text and old disks on most voters were left out.

## The last record

A record of d32b918, with 36 runs and about 900 faults, found three bugs: [a slow gateway's clock](bugs/slow-clock-hides-lost-seal.md), [a proxy's copy](bugs/proxy-copy-undoes-import.md) and [a restore's last wait](bugs/restore-killed-in-last-step.md).
[The next section](#the-runs-of-030) has the runs after the last fixes. For eight minutes of those on c051459, other work took the machine's load to about 900. On e73baff, one run of the runbooks had 8 flags that the checker labelled as known issues. These were all the flags on c051459:

| Flag | Verdict |
| --- | --- |
| `/readyz` gave 200 for 14 s while searches got 503, "the commits' age was still in doubt" | **Open, with no test.** It came with wrong clocks, a shard's move and the overload, and not in a second run, which drew no move. `/readyz` seems not to ask whether the clocks have settled |
| Two shards exited with status 0, and a third fell silent during an erasure | Very probably a stray signal. Other work was stopped in that second by a list of process ids, some of which may have been reused. Neither recurred |
| A drain had not ended after 107 s | Probably the overload. The same fault passed in the second run |
| 210 receipts withheld an edited hit after a loss | The checker lacked [the new rule](bugs/loss-misjudges-inherited-receipt.md) for inherited receipts. That is the fix's cost, and the checker's only loosening |
| 15 public revisions were sealed or withheld in the runbooks | Two of the README's known issues. Seven were not read, and have only the checker's label |

## The runs of 0.3.0

An independent test recorded clients under load on one machine, and judged the record by an exact model of its own, which caught all 10 kinds of planted lie.
Each cluster had 3 log nodes, 2 partitions of 2 or 3 replicas, and 2 gateways. Its programs are not in this repository; the [outside check](../tests/outside/README.md) makes a run of the same kind.

| Build | Faults | Load, s | Documents | Acknowledged batches | Searches answered | Erasures | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e73baff | 20 kills, pauses, cuts, and old and empty disks | 200 | 3,676 | 9,902 | 3,959 | 3 | 0 |
| | 14, with full, swapped and rolled-back disks | 300 | 4,240 | 12,534 | 4,650 | 2 | 0 |
| c051459 | 26 kills, pauses, cuts, and old and empty disks | 240 | 3,825 | 10,354 | 4,539 | 2 | 0 |
| | 19, with full disks, drains and changes of voters | 300 | 4,262 | 11,527 | 4,486 | 2 | 0 |
| | 8 power cuts, refills, and slow and failing disks | 180 | 3,582 | 6,362 | 3,006 | 1 | 0 |
| | 10, behind a proxy that drops and stalls requests | 120 | 47,064 | 3,347 | 1,751 | 0 | 0 |
| | 4, with wrong clocks | 120 | 3,215 | 8,254 | 3,339 | 2 | 0 |

The two builds differ only in which seals of an audit log a cluster takes again. Further runs on c051459 covered the Python client and the commands, real opinions, models, forced recoveries, and, on both builds, the runbooks with an upgrade from 0.2.0.
None lost an acknowledged write or showed a sealed filing. Two things did show:

- Four of six runs of the runbooks met known issues of the time: a history that is delivered again under a rule, or a backup's revision that was replaced before a seal, was sealed, and receipts withheld public hits.
- In a run with wrong clocks on a badly overloaded machine, `/readyz` succeeded for 14 s while searches got 503, and a drain was late. [The last record](#the-last-record) has every flag.

These runs did not check:

- throughput, the console, S3, HTTPS or HTTP/2 from clients, or import's formats;
- vectors and words in files after an erasure, or the data of 0.1.0, which the [project's tests](../docs/testing.md) do;
- scores and order at commits whose contents the model could not know, which under wrong clocks was a third of the answers.

## Teaching it the newest promises

The model behind the runs of 0.3.0 knew no veils, and counted commits one by one, so it filled memory when their numbers jumped. [A patch](history-model.patch) had begun to mend it.
`tests/outside` was extended instead, since it is in this repository and only ever compares commit numbers. A model that wrote none of Tidemark's code did that, from the documents.
It read the product's code only to trace a flag or a message, and for the shape of one answer.

### The promises, and what checks each

| Promise | Stated in | Checks |
| --- | --- | --- |
| A batch lands whole or not at all, survives any crash once acknowledged, and is not saved after a 4xx | Promise 1 | `saved.*` |
| Hits are held by all three views, and not deleted by their commits | 2 | `intersection.*` |
| A stage's scores and statistics are of its reported commit. Commit times never go back | 3 | `commit.*` |
| No stage goes back within a session, on any gateway | 4 | `session.*` |
| A limit on staleness is kept. Staleness is never too low, and with right clocks under 1 s too high | 5, staleness.md | `staleness.*` |
| A filing that an index lacks is left out, counted and listed | api.md | `staleness.left_out`, `missing.*` |
| An acknowledged delete binds every later request, at any commit | 6 | `sealed.*`, `listed.*` |
| Candidates are the best of the eligible, and counts and sorted lists are exact | 7, api.md | `full.*`, `listed.*` |
| The same commits give the same answer, for 60 s or as long as a hold. Pages add up | 8 | `repeatable.*`, `holds.*` |
| A receipt reopens exactly, less the sealed, and an altered one is refused | 9, receipts.md | `citable.*` |
| After an erasure no file has what was sealed or veiled, even on an old disk. It ends only the holds that it lists | 10, erasure.md | `erased.*`, `repeatable.hold` |
| Losing a zone loses nothing, and service goes on. The runbook replaces it | 11, runbooks.md | `zones.goes_on`, `saved.*` |
| Every promise holds during a split. Holds, cursors, sessions and receipts carry on. It can be cancelled | 12, runbooks.md | `split.*`, and all the others |
| A chain of `since` misses nothing, and lists only what was put since | saved-searches.md | `since.*` |
| Of two puts with one revision the higher stamp wins, in any order. A late copy undoes nothing | api.md | `stamps.*` |
| A seal by filter deletes a present match, and a rule a later one | seals.md | `sealed.*` |
| It veils a past match and the earlier puts, under holds and in receipts too, and spares the correction and its vectors | seals.md | `veiled.*` |
| Starting a node again is all that recovery takes. Refusals have their documented codes | promises.md, api.md | Each fault's wait, `saved.recovers`, `errors.code` |
| Restores, upgrades, moved seals, waivers, forced recoveries, full disks and automatic erasures | Their pages | None in the recorded runs |

### The model

A put's version is its revision and a draft, and the driver gives a later draft a higher stamp. So an index's state is still a maximum, and a veil is one more number a document.
A veiled filing with no correction is the one case left out: an erasure removes its rows at a commit that no client is told, which changes BM25. The clerks leave none while an erasure runs.

Three old checks were loosened, each because a document says so.

| Check | Change | Reason |
| --- | --- | --- |
| `sealed.rule` | A rule binds once its answer says `swept`, and no longer from its first 200 | seals.md has the call repeated until then |
| `full.found`, and each check that a filing is shown or counted | A veil excuses its absence, as a delete does | seals.md |
| `staleness.*` of missing filings | A veiled filing counts from its first put that no veil covers | staleness.md counts from the first unsealed revision |

### What it found on 5a15351e

The machine was shared, with a load of 30 to 680 on its 32 cores. Five scenarios passed their 9.8 million checks at the first try.
These were all the flags, of those runs' trials, of further scenarios and of 36 of the short runs that `scripts/test` makes, half of which had the later build 4479f6a2:

| Flag | Verdict |
| --- | --- |
| Staleness 1.7 s too high, in one answer with a large receipt | **Tidemark's.** A receipt that took too long was made again with twice that time allowed, and the answer was sent early. Pausing a gateway for 0.8 s gave 2,182 ms. After 3f779e45 it gave 81 |
| 19 documents not found, and 2 times in `missing_since` | The checker's: the last two loosenings above |
| A short run never met a staleness limit | The checker's. Its starved writers were always over 5 s behind. A run now ends by catching up |
| One count was 1 too high | The checker's. That catching up had delivered a filing after its rule was lifted |
| Seven runs failed within the same ten minutes, and an eighth was stopped | Not traced beyond the machine, where some task was waiting for a core 96% of the time. Nodes did not hear each other through the proxies, so clusters did not recover, switch, erase or answer the last reads in time. In one, five stages were over 1 s too stale; the three that were read were at an old commit, by 1.5 to 3.2 s |

### Splits beyond the whole check

These were scripts on the same cluster of processes, run on 5a15351e, and are not kept.

| Trial | Result |
| --- | --- |
| A zone emptied, rolled back or replaced, while a split fills and while it retires, under the recorded load | No violation in the six cases. Three first tries ended with no verdict, by faults of the scripts. The status counts a replaced zone among those wanted until its nodes are forgotten |
| The parents' disks, or all log nodes', full for 45 s from a split's start, under that load | The split ended meanwhile, with no violation |
| The spares' disks full for that time | **The split stalled for good,** with three shards for one child and one for the other. After ffaccc1b it ends |
| Six forced recoveries from one log node, during and after a split. In four its disk was from before the switch | Nothing was lost or shown again, with nothing delivered again. A hold and a chain of `since` carried on. In two the split was undone |
| 1,621 searches and second pages under one hold, on 60,000 synthetic filings, before and after a split by 3 | All identical. They mixed the legal ranking, plurals, passages, `collapse`, fields, `$not`, `$any` and approximate dense searches |
| An erasure of 30 veiled filings with no correction | No trace was left. Their corrections were shown once the vectors came again, and not before |

### The last runs

The whole check ran once on 6f2ff2e7, which was meant to be the last build, with `--seed 609526`. Six of nine scenarios passed. These were the 13 flags:

| Flags | Verdict |
| --- | --- |
| 9, from six reads with `at` that gave a veiled draft's token vectors under wrong clocks. Three were by a key that may only search | **Tidemark's, and a leak.** It chose the deciding text by comparing two indexes' commit times, which were up to 0.5 s apart. In the record the corrections used those vectors again. A script that set the clocks back got replaced ones too. Fixed by 08e54cc9 |
| 1, from a read that withheld vectors although its session had the text's correction | **Tidemark's.** The read did not wait for the session's keyword commit. Fixed by the same commit |
| 3, since the short erasing run never searched the files before its erasure ended | The checker's. That run is now longer |

The one earlier run with wrong clocks had missed the leak. The fix has a cost: a read with `at` now also withholds the vectors of a correction that kept its revision.
Its wait also let a key that may only search tell a veiled id from an unknown one: with the keyword index 7 s behind, one got 503 and the other 200. A script found that; the judge would not.

The same run showed a weakness of the check. On a quiet machine, two of its splits switched before the first kill. One new replica is now paused from before the split begins, and a run
fails unless a node is killed while it fills. The three scenarios that changed then passed on 6f2ff2e7.

The whole check then ran once on 9d834dad, with `--seed 301865`, and passed its 23.7 million checks. A lost zone paused service for 1.9 s at most. One log node was ended by a SIGHUP that the check had not sent, and was started again.
It was paused just when the shell that had started the check exited, which is the likely cause.

0cbfa6c6 made an analyst's read wait alike for veiled and unknown ids, and the script then got 503 for both. The whole check ran once more, on that build, and passed. [The last section](#the-whole-run-on-0cbfa6c6) has that run.
The bug scripts ran beside it, which probably explains its longer pauses.

## The whole run on 0cbfa6c6

This run, of the release build of 0cbfa6c6, **broke no promise in 22.3 million checks**. The judge caught all 97 lies that were then planted in its records.

```sh
python3 tests/outside/whole.py target/release/tidemark /dev/shm/whole --faketime libfaketimeMT.so.1 --seed 770974
```

Nine clusters, each in three zones, ran side by side for 7.5 minutes on one 32-core AMD Zen 5 machine, beside other tests and with their files in memory. Each took 45 to 215 changes a second.

| Scenario | Documents at first | Faults | Acknowledged batches | Searches and pages answered |
| --- | --- | --- | --- | --- |
| Kills, pauses, cuts and slow links | 70,000 | 22 | 5,431 | 9,740 |
| Old, empty, damaged and swapped disks | 4,000 | 19 | 5,979 | 8,031 |
| Five voters, with wrong clocks too | 4,000 | 37 | 7,008 | 10,351 |
| Lost zones, with three voters | 4,000 | 8 | 13,789 | 12,371 |
| Lost zones, with five | 4,000 | 8 | 9,329 | 9,355 |
| A split, with kills, pauses and an emptied disk | 70,000 | 21 | 5,269 | 8,355 |
| Three splits: one cancelled, one that loses a zone, one with kills | 4,000 | 20 | 13,128 | 11,468 |
| Two short runs, for the planted lies | 2,000 | 22 | 5,489 | 5,214 |

| Promise | What held |
| --- | --- |
| 1-9 | Every answer fitted the model. After all nodes were killed at the end, every gateway returned every acknowledged write. Dense recall@100 averaged 0.985 or more in each scenario |
| 10 | Five erasures finished, and the searches of the nodes' files after them found no id, word or field that had been sealed |
| 11 | A zone was lost 18 times, 12 of them with its disks emptied, rolled back or gone. Nothing was lost, and the other zones' gateways paused for 4.0 s at most |
| 12 | Four splits ended. Across them, 144 repeated searches were identical, and 238 paged lists and 430 receipts were the same, less the sealed |
| [Saved searches](../docs/saved-searches.md) | 5,509 searches with `since` missed nothing, and listed nothing old |
| [Stamps](../docs/api.md#corrections-and-stamps) | The highest stamp always won, and no late copy undid a correction |

The run did not check:

- speed, the full rate of writes, real text, real machines, lost packets, or power cuts that drop unsynced writes;
- full or slow disks, drains, forced recoveries, backups, restores, upgrades, imported seals, or rules that only withhold;
- wrong clocks together with a lost zone, a split or an erasure;
- the legal ranking, plurals, passages, `collapse`, searchable fields, models, waivers, tokens, the clients or the console;
- automatic erasures, or vectors and compressed texts in files;
- what a refusal, or the time that an answer takes, reveals.
