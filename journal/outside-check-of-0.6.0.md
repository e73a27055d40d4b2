# The outside check of 0.6.0

The checker was a model that wrote none of the product's code. It listed the promises again, recorded clients while nodes failed, and judged each record by an exact model.
The runs had new seeds, and used the release build of 69ab947d. Those marked *later* used that of 39f85a30, which has one more fix for emptied voters.
The upgrades went to a quicker build of 69ab947d with the next level.
All nodes were processes on one machine, whose 32 cores other work kept at a load of 25 to 750. So no time here is a measurement.

**No acknowledged write was lost, and nothing sealed, withheld or walled was shown. One wrong answer was found,** and two smaller faults. On the crowded machine, a zone's loss also paused service for too long. [The flags](#every-flag) has them.

## The promises

These come from the brief, the contract, the README and the pages on promises, seals, walls and upgrades. Numbers are those of [promises.md](../docs/promises.md).
The last column says what judged each: **A** is [`tests/outside`](../tests/outside/README.md), **B** a second recorder and judge, **C** a run of the project's own clients, and **F** a flood.

| Promise | From | By |
| --- | --- | --- |
| 1. A batch lands whole or not at all. Once acknowledged it survives, and is in every read from its commit on, which may be named at once | Brief | A, B, C |
| 2. A hit is in all three views, and no index had deleted it. What the reranker lacks is left out, counted, and never scored as zero | Brief | A, B |
| 3. A stage's scores and statistics are of the one commit that it reports, also after a failover | Brief | A, B |
| 4. A session never goes back, on any gateway | Brief | A, B |
| 5. An answer is within its staleness limit, or refused. Staleness is never too low, and is overstated by under 1 s | Brief | A, B |
| Each answer gives each commit's time, and the oldest. Lag is shown. No view goes while it is retained or held | Brief | A, B |
| 6. After a delete or a rule is acknowledged, no request shows or counts that revision, at any commit | Contract | A, B |
| 7. Candidates are the best of the eligible. Recall@100 is at least 0.95. Totals, facets and sorted lists are exact | Contract | A, B |
| 8. The same search at the same commits gives the same bits, and pages add up to the ranking | Contract | A, B |
| 9. A receipt reopens with its answer, less the sealed and the withheld | Contract | A, B |
| 10. After an erasure no file has what was sealed before it | Contract | A |
| 11. Losing one zone of three loses nothing, and service goes on | Contract | A, B |
| 12. All of this holds through a split | Contract | A |
| 13. Under overload, a key below its share is not refused for another's traffic | Contract | F |
| 14. All of this holds while nodes are upgraded one at a time, and any can go back until `finish` | Contract | A, B |
| `finish` is refused while a node or follower is old. It keeps receipts and holds, and ends only cursors | upgrades.md | A, B |
| 15. A walled caller learns nothing of a revision that fails its filter: not by hits, counts, `left_out`, cited cases, reads or others' receipts | Contract | A, B |
| Behind a wall, vectors count only beside a text of their revision, and not if either was corrected after the other's commit | walls.md | B |
| A rule destroys nothing. It withholds whole revisions, now or later, in other spellings too. An edit out of the docket, or a lift, releases nothing. The writer is told | seals.md | A, B |
| A settlement shows or seals just what its table says, changes no earlier view, and no late copy undoes it. `--public` is refused if another text was caught | seals.md | A, B |
| The higher stamp wins in any order, so a retry or a copy undoes no correction | Contract | A, B, C |
| Two patches of different fields both last, and a late one undoes nothing | Contract | C |
| A chain of `since` misses no filing | Contract | A, B |
| One disk in each role and partition may be old, empty or damaged. Past that the cluster refuses. One node's loss does not stop service | promises.md | A, B |
| After a forced recovery, no search is answered until an admin opens the cluster | promises.md | The scripts. B only in the rehearsal |
| 6,000 searches and 30,000 writes a second, with a p99 of 200 ms | Brief | Not here |

## What the two judges lacked

**A** killed, paused and cut off nodes, but never left one slow. It sent a batch to one gateway at a time, and its walled analysts searched only the newest commits, where a wall is easiest to keep.
It now has all three, in the scenario `slow` and the option `--copies`.
It still has no legal ranking, `collapse`, waivers, full disks or forced recoveries, and no fault while the programs are mixed. It takes no correction across a wall as a leak.

**B** is the reviewers' recorder, which has those. It knew only the seals of 0.5.0, so a copy was taught today's rules and settlements. It also got:

- Two walled keys, which use every kind of search at mixed commits, and a check of the times of corrections.
- An analyst who searches at a write's own commit on each gateway in turn, while all but one replica of each partition are stalled. Those that were ahead are then killed, or lose their disks.
- A copy of each late batch to a second gateway, while the first attempt still runs.
- Leaders, log nodes, shards, gateways and zones that are stopped for 66-90% of the time.
- Upgrades in which nodes change program either way, by SIGTERM or SIGKILL, with lost disks and cuts in between, and kills during `finish`.

That copy, C and F are not in the repository.

**Can they fail?** On the program from before the last fix to walls, A flagged 14 walled hits, and B flagged hits, documents, reads, receipts, counts and corrections.
In the rehearsal, A caught all of 115 planted lies. B caught 41 kinds of 47; the other six need the old seals, and could not be planted.

## What was recorded

Every run of A and B had rules, settlements, corrections, holds, receipts and two walled keys, unless its row says otherwise. Each ended with a kill of all nodes, and read everything back.

| Judge and run | Faults | Checks | Flags |
| --- | --- | --- | --- |
| A `processes`, 70,000 documents | 22 kills, pauses, cuts and bad disks | 4,111,209 | 0 |
| A `upgrade`, 70,000 | 24 restarts, a kill during `finish`, old disks and programs, a lost zone | 4,668,227 | 0 |
| A `slow`, 70,000 | 16 spells of slow nodes, with copies, an old and an empty disk | 4,466,435 | 1 |
| A `split`, 70,000 | 21 before, during and after a split | 4,190,528 | 73 |
| A `five-voters` | 10, with wrong clocks | 617,009 | 0 |
| A `disks`, with erasures | Stopped at an outdated fault. Then 18, with that mended | 1,641,345 | 0 |
| A `zones`, with erasures | Stopped at a load of 750. Then 7 lost zones, at up to 300 | 2,388,983 | 800 |
| B, an upgrade | 13, most while the programs were mixed | 765,910 | 42 |
| B, slow nodes | 13 | 603,393 | 21 |
| B, with erasures and waivers | 23 kills, pauses, cuts, lost packets and bad disks | 697,263 | 0 |
| C: `import`, `patch`, and Python's writes and patches | 17, most of them slow gateways | 50,400 | 0 |
| A, *later* | 11, most of them voters' empty and old disks | 1,071,150 | 0 |
| B, *later*, an upgrade | 16, with five emptied voters | 1,416,472 | 0 |
| A, *later*, with no settlements | 3 lost zones, at a load of under 50 | 640,425 | 0 |
| F, *later* | A flood of which 86% was refused, and a shard's kill and return | 576 light searches | None refused |

B's first three records had 554 calls that made rules, 494 settlements, 2,339 copied batches and 82,793 checks of walls.

## Every flag

| Flags | What | Verdict |
| --- | --- | --- |
| 1 in B | While an admin changed the roles of fields under a starved leader, one answer counted by the new roles and ranked by the old. Other searches of that commit differed too | **A wrong answer, against promise 8.** A gateway took the roles from a barrier that was older than the newest commit which it had seen. A script with three starved log nodes showed it once more. c45a70c7 [mends that cause](#after-the-last-fix) |
| 73 in `split` | The staleness of commits that were 3-12 minutes old was overstated by 1.0-1.14 s, and once by 2.6 s. All nodes had restarted on the crowded machine | **Past the documented second,** in the safe direction. Not traced |
| 1 in `slow` | Just after all nodes restarted, a late copy of a released text was listed in `withheld` as well as `unchecked`. It stayed shown | **A needless notice.** api.md says only that such a put may be missing from that list |
| 2 in `zones`, and its first run | Service paused for 21 and 25 s when a zone was lost, against a limit of 10. In the first run a dead voter still had its vote after 120 s | **Failed on the crowded machine.** Ticks took up to 2.9 s, and all traffic between nodes passes through one Python process. That is the likely cause, and is not proved. With the machine quieter, and another seed, the same three kinds of loss paused service for 1.6-1.8 s, and the vote was handed over |
| 798 in `zones` | A second erasure got 400 | The driver's. It sent no `land_within`, and now does |
| The first run of `disks` | An emptied log node did not join while every shard was down | The driver's. [The fence](the-fence.md) refuses that, as the changelog says. The fault now leaves one shard up, so only the other partitions' batches are in the log alone |
| 62 in B | A walled read gave the vectors of a revision whose text had been replaced | The judge's, in a check that was added after the rehearsal. Each revision passed the wall, as did the newest text. With the check mended, 5,381 such entries pass |

The two faults of the driver show that `disks` and `zones` had not been run since those rules came in.
The mended driver has since been through one erasure, with no flag. It has not yet made a second.

## After the last fix

The release build of c45a70c7 got two short records, with starved leaders, kills, pauses, cuts, and old and empty disks. A made 564,491 checks under 8 faults, and B 517,624 under 9. Neither raised a flag.
The script for the roles passed 6 times of 6 on it. **That proves little:** it also passed 3 times of 3 on the build before the fix, and has shown the bug in only one run of four.
The reviewers' scripts and the upgrades were not run again.

## The reviewers' scripts

**215 of 236 behave,** with the legal ranking, the models and both old programs. The other 21 fail for the reasons that [were given earlier](checks-of-0.6.0.md). Each one's last lines were read.

| Scripts | Where each stops | In its place |
| --- | --- | --- |
| `replay_seals_forever`, `late_copy_seals_forever`, `limit_read_at_withholds_public_vectors`, `limit_import_hides_correction`, `old_backup_hides_correction` | Its set-up expects a correction to show with no release | A copy in `tests/bugs/fixed` passes |
| `overtaken_put_deletes_correction`, `veil_hides_correction_with_a_time`, `limit_late_lift_loses_filing` | It calls the filing lost. That is withheld, and is not deleted | The same, and shows it after a release |
| `limit_erasure_takes_corrected_vectors`, `erasure_never_ends_under_lag`, `withhold_weakens_rules` | It expects a matching put in `superseded`, where it is now `withheld` | A copy passes |
| `erased_value_stays_in_raft_log` | It expects `--through` to leave no rule | A copy passes |
| `follower_drops_rule` | It writes while a voter and all shards are down | A copy passes |
| `old_majority_loses_seal`, `recovery_shows_sealed`, `damaged_parked_file_counts_as_a_copy` | The same, or it empties a voter then | Passes with a spare shard as witness |
| `lost_batch_wedges_index`, `retiring_parent_never_lends_after_recovery` | Its recovery does not name the absent shards | Passes with `--without` and `adopt` |
| `s3_refusal_ends_follower`, `s3_fallback_unseals` | Its mock ignores a condition, so the backup is refused | Passes with a mock that honours both |
| `upgrade_changes_held_snippets` | An older hold's snippet has changed | Nothing. An older hold is now searched by today's rules |

The seven that were adapted here are not in the repository, and were not run with `--control`.
*Later,* the 11 scripts of parts 1 and 2 and the nine that force a recovery were run again. The same four of them stopped, and the seven adapted ones passed.

## What the rehearsal found

**A guided build of a9a1fc69 gave wrong answers.** A's first run on it raised 11,031 flags: scores that differed between replicas, wrong totals, and deleted filings that stayed missing.
We first blamed the new fix to walls, and then a stalled gateway, since a run with only pauses was clean. But the first ghost had reached two indexes within 5 ms, and `/missing` listed some ids twice.
Sending the same 40,000 new ids to all three indexes at once, with no fault, left 572 of them unfindable, and none in two plain builds. [The compiler was at fault](guided-build-fault.md).
Three of the reviewers' scripts also failed on that build, and pass on a plain one.

On plain builds, every flag of the rehearsal was the judge's, or a loss that an admin had accepted:

| Flags | Why | Outcome |
| --- | --- | --- |
| 61 on the order of what is new | Under the legal ranking, the best now come first | Such a list is judged whole |
| 2,205 on waivers | A rule had withheld a filing's first revision. The gap may then date from that or from the next, and may count again, as after a seal | Both are allowed. staleness.md says so only of seals |
| 54 on a passage's page | It is now null if the marks fit no citation | Allowed |
| 43 reads and lists, and 420 scores | A recovery had been forced without the shards that had the last writes. An admin's reads lacked those while the cluster was closed. The scores lacked one sealed row, which is not handed over, until its next put | Not excused in the judge |

Once, beside two stalled gateways, `tidemark patch` saved nothing and said that another writer had changed its filings. That writer had changed only another field. It exited with 1, so no promise is broken.
In the final run, Python's `patch` twice raised a 409 under the same contention.

## Not covered

- Power cuts that drop unsynced writes, hung disks, and real machines or networks.
- Real text, models, high rates, and more than 70,000 documents or four partitions.
- Restores, imported seals, signed tokens, the audit of reads, `cites`, `like`, checks of briefs, `encode`, the console and MCP. The scripts touch only the first two.
- A wall's filter that changes, and the warnings and refusals that a walled caller gets. That a walled read of a corrected filing's vectors lacks nothing.
- Filings that several rules withhold.
- The pause of 2 s for an election: the judges allow 6 and 10 s.
- An upgrade to a real next release. The next level is a rehearsal, built from the same source.
