# Existing tests that changed in 0.3.0

A test may be replaced only by one as strict. A reviewer who had written none of these changes read each test, checker and model that lost or changed a
line since 0.2.0. Two had become weaker and one had lost a case. All three are restored.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Cluster `replays` | Searches with `tokens` leave out blank token vectors, and the recorded corpus has some | Weaker: four hits of any kind could differ. Exact again; see below |
| Store `random` | A tenth of its ops became blank puts | Weaker: a store with blanks searches by other paths, so the usual ones were hardly checked. Every seed now runs both ways |
| Store `entry`, edited months after | Three edits in place of one | The first case was lost. Both are kept, and pass |
| Store `model` | It had copied the bug in `missing_since`; blanks count as lacking | Stricter: it follows the promise |
| Cluster `retention`, held search | The hold takes a session, and the first size must be over 1.9 MB, not 0.5 | Justified; see below |
| Vector `training`, put during a move | Its later rows were 30% longer by accident, which now makes them strays | Justified, with the same limits. `strays` covers longer rows |
| Vector `training`, earlier version | Also version 3 | Stricter |
| Cluster `receipts`, lifted rule | It asserted a leak | Stricter |
| Cluster `imports`, redaction | Real vectors, and searches without `tokens` | As strict: no blank can explain the empty answer |
| Backup `refusals`, interrupted restore | A half-restored cluster is closed | Stricter: a search with no limit is refused, and says why |
| Backup and `receipts` helpers, simulation's `force_recovery` | They open the cluster | Same assertions. `closure` tests the closed state |
| Backup `outages` | Its mock of S3 moved | The same 12 failures |
| Newer batch versions, in `wire` and `upgrades` | Version 2 exists | As strict: `wire` tries the very next one |
| Sequencer's unit tests | They tick under format 3 | As strict for new ticks. `clocks` and `recoveries` replay format 2 |
| Log's and map's harnesses | Reports and heartbeats have new fields | Same assertions |
| Cluster harness, outside check, simulation's `holdings` | They look for panics; draining voters are checked too | Stricter |
| Console, sealed filing | Timers are stopped, or the hit leaves before the click | Same assertions |
| Python's proxy and mock, the count of routes, the sort order's examples, calls with new arguments | They follow the code | As strict, or stricter |

Later changes each had a second reader too:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Keyword `naive`, `segments`; text `words`; the bench's `reading` | New rules for words, and the order of groups | As strict or stricter. `reading` trusts the product's new marks |
| Keyword `language` | Some groups are now refused | Weaker at first: it dropped whatever was refused. It now predicts each refusal |
| `late_calls`, in Rust and Python | The bound moved from a header into the request | As strict. The case of a malformed bound was lost, and is back |
| `holdback` | A new leader expires nothing for one period | As strict |
| Simulation, rolled-back log disks; a voter that goes on alone | Witnesses close the cluster, or stop that voter | Stricter; as strict |
| Simulation, a log that was forced out of sight | The rival now follows its own map | Its seals are still made beside the rival and read back. It no longer requires the rival to rejoin, which it does not |
| A session from a restore on a faster clock | It asked for [a wrong answer](bugs/session-from-another-history.md) | Replaced by a test of the refusal |
| An imported rule and watermarks | It asserted a loss | Replaced. It checks "for ever" after `--caught-up` |
| Store, a copied centroid | The erasure now surveys holds | Its rows had been made easier. Unrelated rows are back, and the case that is missed is expected to fail |

No promise in `docs/promises.md` became weaker. A forced recovery now needs one more step, `tidemark open`.

A third reading covered the rest, and found these weaker:

| Test | What could slip through | Now |
| --- | --- | --- |
| Two in `memory` | They passed if everything was refused | They need answers too |
| A log that was forced out of sight | Health was asked for only once the rival was gone | Every other node must be healthy beside it. The rival does not rejoin by itself |
| The log's harness | It takes commit numbers from the records, so a needless skip passes | Left. Any restart may skip, and the chain of hashes still shows a missing record |
| `check` beside other users | It gives a write up after 1.5 s, and so does not hold a later acknowledgement to "saved" | Left: waiting is [what made others' searches fail](bugs/shared-check-causes-refusals.md). Alone, it waits as before |

The testers of later fixes read the tests that those changed:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The simulation's search of disks after an erasure | It trusted the map's `ready` for a node that had just booted | Rightly looser: it searches once the node itself says so |
| Store `gaps` | A version keeps more arrivals | Weaker at first, since its histories no longer reached the limit. They are now longer |
| Text `repetition` | A new input missed its bound, and was replaced by one that made no footnote | Wrong. The input is back, and the code meets the bound |
| Text `words`, each word's stretch | It failed at random on words that footnotes part | It checks their place and marks. Examples check their spelling |
| Vector, recall after later seals | Its fix replaced the cases with smaller ones | The first cases are back |
| `check`'s watermarks | They have `land_within` | The same oracle. Those batches no longer meet the guard against overtaking |
| Backup `known_issues`, `old_disks`, text `open_bugs` | Bugs were fixed | Their replacements are as strict or stricter. One query is now refused, not matched |
| The simulation's check of a ready log node's batches | A false alarm: [any log node's trim](simulated-mishaps.md#a-false-alarm) now excuses a batch | Slightly weaker, and sound on one log. Seeds with a forced recovery skip that check |
| The simulation's voters that are called back | Its wait for health passed at once, on a map that had not heard of the lost disk, so its delete raced the refill and failed up to half the time | As strict: it fails 20 of 20 without its fix. By accident the old one also covered [a stall on thin links](bugs/refill-on-thin-links-stalls-writes.md) |
| `corrections`' restore under a rule | The restore no longer deletes the revision | Weaker at first, since it read only the dense vectors. It now reads the token ones too |
| `one_log`'s rival log | Its set-up is now refused unless a shard is cut off too | As strict. Its expected failure is now the lost seal itself |
| The map's two tests of trimming | They expected the bug | As strict or stricter |
| `limits`' two batches that waited | It reads the stored text after every outcome | Stricter on that, and weaker on statuses: it accepts two refusals, because of an open bug |
| `limits`' batch that waited for its connection | Its draft and correction came under 20 ms apart | The same assertions. Its new first request would hide a stale date |
| `memory`'s long values | Its baseline came too late | Stricter on the baseline and the answers. It was looser above 18 cores for a while |
| Python's receipt with two conditions, `paused_gateway`, import's `formats` | Bugs were fixed | Stricter |
| `late_calls`' proxy, `limits`, the connection's and the values' unit tests | Their helpers were shared with new tests | As strict |

The testers of the last fixes did the same:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The map's `pairs_that_are_up_in_turn` | A new leader now waits 30 s beside a silent replica | Weaker at first, since it lost quick changes of leader. Both kinds run now, which a second reading called stricter |
| The map's `a_new_leader_starts_no_lower` | The same | The same assertions, 30 s later in the silent case |
| `memory`'s rush of listings | By mistake, beside another change | It passed if all were refused. The check is back |
| The benchmark's `reading` | Connectors pass over every page's footnotes | It changed with the product, so it is no independent check of that rule. The property of symmetry is |
| Import's `formats`, text's `open_bugs`, `known_issues`, `last_copies`, `old_disks` | Bugs were fixed | As strict or stricter. Which files take a folder's column changed on purpose |
| Three scripts on the gateway's dating | Fixed, and replaced by a unit, a log and a simulation test | Quicker and deterministic, but narrower: none has the real accept loop, a full gateway or a bulk load |
| Three scripts on restores | Fixed, and replaced by cluster tests | Nearly as strict, and one is broader. They have no wrong clocks, and no comparison once writers have delivered |

## The recorded searches

The old releases can say what the new hits must be: a sealed document gives up its place just as a blank one now does. `correct_for_blank_tokens` starts
each release on its stored cluster, seals the 27 or 28 blank documents and asks again. Of all the recorded searches, one gets other hits. In seven more only the token stage's
`left_out` rises, by 1 or 2. That count is taken from this version, as a seal does not raise it. The replay compares bit for bit with these corrections.

## The held search under load

The earlier form of the test ran about 80 times, several at once on two cores beside busy loops. Both of its faults were its own.

- In 11 runs the hold had no hits. It was placed without a session, before every partition had applied the load. With a session that never happened.
- One run never got under four times its first size. A fast poll showed the folder at 25,476, then 1,074,052, then 2,089,556 bytes: the first size was
  taken halfway through one write. The shard had rightly kept only two revisions, 4.30 MB, a hair over the bound. Waiting for 1.9 MB gives the bound
  that every other run had. The test of abandoned searches measured in the same way, and now shares the wait.

Two wrong turns. A trial with writes of 2 MiB never showed a partial size, which seemed to rule that cause out; but one partition's file is just under
2 MiB, and grows in steps. And compaction was suspected of starving at its low priority, but the test passed beside 45 busy loops on one core.

At the highest loads the set-up's writes got 503, since the log had no leader. The harness does not repeat them.

`one_that_goes_on_alone_while_cut_off…` later lost its two known spares, since a sole voter now waits for those and so never goes on alone. A second reader found it as strict:
its assertions are unchanged, and a new test covers the case with spares.

## Tests that 0.2.0 had loosened

- **Shedding** must stop within a second of an overload, where it once had half a second. ada0c6d made the rule gentler, since the old one answers too few when reports come 100 ms late, and that broke the limit.
  Two rules were tried in a model of that test. Forgetting faster while the queue is empty meets the old limit, but with reports 150 ms late it swings: 15% fewer answers,
  and waits of 140 ms for 78. Forgetting at once after 15-28 idle waves gave waits of up to 2 s. A 429 for half a second more is the lesser harm, so the rule is unchanged, and
  the test stays looser. It also bounds the refusals that come after half a second.
- **`tidemark check` beside an erasure** sets aside a failure if the index still awaited some delete while an erasure deleted, or the erasure lists that hold as ended. A second reader found that
  an answer's first fault, once excused, hid a sealed filing further on. Seals and the intersection are now judged first, and `seals_behind_another_fault` plants that case.
  The outside check finds the erasure's commits, and leaves an answer unjudged only if those had expired.
- **`bench`'s check of staleness** had [a second reading](real-text-workload.md#staleness-is-understated-on-a-starved-machine), which found it as strict.

## Tests that fail on a starved machine

Six cluster tests failed at loads of 500 to 850 on 32 cores. None was changed.

- **Two erasure tests** also fail on two cores beside 40 busy loops. An erasure waits until the batches that were stored before it can no longer be ordered, which is 1,500 commits.
  That takes 30 s at the usual rate, and the tests allow 3 minutes. So they fail once a commit takes over about 100 ms; here some took 500. The erasure was slow, and not stuck. The floor's holdback was the first suspect, wrongly.
- **A 404 from `seals lift`** was [a bug](bugs/lift-reports-no-such-rule.md).
- **Three backup tests** met two 503s for a passed deadline, and a status without writers, which is what an index with no leader gives. The harness repeats neither.

## Tests of memory and waivers that a second reader found weaker

| Verdict | Now |
|-|-|
| Nothing measured a large commit once `extreme_batch_fills_memory.py` was gone | `memory_of_a_commit.rs` applies 57 MB of empty strings. That adds 464 MiB, and 1,445 with `PART_BYTES` off. The bound is 700 |
| `a_rush_for_snippets_…` can pass without its fix | True: without it the peak was 2,171 MiB on 18 cores, but 420 on two. It stays, and `long_texts.rs` counts the fetches that a store lets in at once, which takes no timing: 8, and all 10 without the fix |
| `long_values_sort_…` took its baseline after the long page, and asked nothing after the rush | The baseline comes first again. The rush's answers are checked, and a search and both refusals follow it, repeated only while they get 429 or 503 |
| `sealing_an_earlier_revision_…` lost the delete and put in one keyword commit | Each of its five histories ends both ways |

With the early baseline, the sorts add about 130 MiB on 18 cores and under 30 on two; 72ac674 adds 497 and 27. So the bound of 200 MiB could fail a sound shard on 32 cores,
and the test starts its cluster on at most 16. There the sorts added up to 79 MiB in five runs, and 72ac674 adds 446. On two cores the test can't see the memory, and 72ac674 fails it only by a missing refusal.

A first form of the large commit's test ran on a cluster and did not end in a minute. Why was not looked into.

## Tests of batches that waited

Both are in `limits.rs`, and [failed now and then](bugs/waiting-connection-undoes-correction.md) on a busy machine.

| Test | Change |
|-|-|
| `a_batch_that_waited_…` | For a time it waited 50 ms between a draft and its correction, and made one new connection before the gateway filled. That hid a stale ring, and both are gone |
| `of_two_batches_…` | It checks the stored text after every outcome. It let both of a pair get 503 until [that bug](bugs/overtaken-batch-fails-its-neighbours.md) was fixed, and now requires a 200 in each pair |
