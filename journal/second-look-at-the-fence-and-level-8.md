# A second look at the fence, the zones and the upgrade to level 8

A tester, a model that wrote none of them, tried these changes with real processes, on a crowded machine.

## What held

- The upgrade from 0.6.0 under the outside check: half way, back, all the way and finished. One run had rules, corrections, walls and saved searches. Another first drew either program at every restart, through kills, cuts, old and empty disks and a lost zone.
- A mixed cluster with rules and patches, through a lost voter, a forced recovery, a rollback, `finish` and a second recovery. The survivor and the command were of either program, and both gateways gave the same hits and scores.
- A split with faults, and an erasure, with either program drawn at every restart.
- A recovery by mistake, undone by the runbook or kept. A shard of another cluster, in a later era, at a dead shard's address.
- Drains whose spares were in the wrong zone. They waited, said why, and ended once the right spares were up.

## What did not

| Find | Outcome |
| --- | --- |
| [Replaced voters confirmed deletes as their cut was mended](bugs/mended-cut-beside-old-shard-disk.md) | Fixed |
| [Going down to three voters kept two whose disks failed](bugs/fewer-voters-keep-failing-ones.md) | Fixed |
| Both programs called themselves 0.6.0, so the status hid which nodes were upgraded | An unreleased level is now part of the version |
| The true voters stay stopped if a mistaken recovery's voter is lost for good. `force-recovery` then hangs, and refusals blame absent voters | Open. A restart and `trust-disks` end it, as the runbook now says. Letting that word lapse would let a real second cluster serve |

## The outside check

Its other flags were its own faults. It took a new hold's `session` for one of the hold's terms, and compared a list from before `finish` with pages from after it.
It now knows the cluster's first level, and tells two searches' rules apart by `may_differ`, so it compares more repeats than it did.
The "old disks" that returned after an upgrade were empty unless an earlier fault had copied them. They are now real.

## Changed tests

| Test | Verdict |
| --- | --- |
| `a_forced_recovery_from_before_the_finish_does_not_take_the_level_back` has a second gateway | It follows from the new `/safe-to-stop`, and asserts the same |
| `woken_voters_confirm_nothing_beside_a_shard_that_was_said_to_be_off` must now pass | Stricter |
| `after_a_forced_recovery_from_an_old_disk_nodes_follow_the_surviving_map` waits for the lost commits' shards, and forgets them | Stricter |
| `a_recovery_needs_every_shard_even_one_that_the_survivor_never_heard_of` also tries `open` | Stricter |

## Leads

- `finish` says that shards rebuild their words if a new leader has yet to hear them, though level 8 keeps the words.
- A voter forgets its witnesses when it restarts.
- No restore was run in a mixed cluster.
