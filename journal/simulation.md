# Simulating the whole cluster

Each crate had its own fault tests, and the cluster passed its tests with real processes. Neither reaches what happens
between the parts when three faults overlap, and a failure among real processes can't be run again. So the real nodes now run
in one thread from a seed, with the clients and oracle of `tidemark check`. [docs/testing.md](../docs/testing.md) says how to use it.

## Choices

**One paused tokio runtime, not turmoil.** turmoil steps a runtime for each host at a fixed tick, so a run pays for every
millisecond of every node. One runtime jumps to the next timer. turmoil was not built or timed: the testbed already had
disks, clocks and a network. What it lacked was a way to pause one node, so each task now passes through its process's gate.
openraft starts its own tasks, which the gate misses. Their messages and disk writes stop all the same.

**Replacing `getrandom`, not `tokio_unstable`.** Almost every `select!` was already `biased`, and openraft was seeded. But tokio
wakes a watch channel's readers in a random order. Its seed can be set only under `--cfg tokio_unstable`, which means a second
build of everything or that flag in production. The seed comes from `getrandom` and a process-wide counter, so the simulator
supplies the first and starts a process for each seed. That also contains panics and leaks.

A wrong guess: that this was enough. One seed failed in a sweep and passed when replayed. Setting up the log had made a few
hash maps, each of which moves the thread's keys on, and tokio's seed with them. The run now gets a fresh thread.

**A few kinds of fault in each run.** With all 19 in every run, a rare kind would seldom meet itself or a particular other.

A usual seed simulates 13 s and costs about 0.6 s of CPU. The profile is flat: no function has 5%.

## Bugs found

| What happened | Cause | Fix |
| --- | --- | --- |
| **An acknowledged write was lost** when a drained log node was switched off (3 seeds in 5,750, all with one voter) | A gateway that had found the successor slow stored the batch's only copy on the drained node | A drained node gets no batches |
| **Staleness was understated**: 9.6 s for 48.8 s | After an outage, a new gateway had no monotonic measure of an old commit. Its clock and one voter's were slow, which made the median slow | Count the gap between commit times too |
| The same, by 0.8 s | The newest commit's time was itself slow | For a commit from before the gateway, trust the fastest clock. One fast clock now overstates those |
| A cluster stopped for good after a voter was drained and switched off | The map showed the vote as gone once a successor was chosen, before any group had changed | It shows the vote until all four groups are done, and so does the status |
| A shard's drain never ended, with three or more replicas | It waited for every successor to reach the trim point. That is the second newest checkpoint, which only two can | Two must reach it, and the rest be ready |
| The same, with two | The draining replica kept checkpointing just after a successor, and moved the point on | It reports no newer checkpoint once its successors are ready |
| A node could not join, though its seed was running | The seed no longer voted, and named nobody who did | It passes the node on |
| A read at a kept commit got `view_expired` | Another index's watermark had expired on that replica | Only a commit that the client named can expire for good |

Five of the eight came from drains, the operator's step that the other tests cover least. No seed broke a promise about seals,
sessions or scores.

It also found two false alarms in the checker: a last change made after the writers had stopped, and two batches in one commit
with rival puts.

## What the simulation no longer demands

- `tidemark check` fails a cluster that answers under one request in 20. Overlapping faults can rightly stop service for a whole
  run, so a seed must instead show every node ready and every gateway answering afterwards, and pass the final audit.
- For a time a seed passed with no judged *hit* if any answer was unjudged, because one document whose content no client could know
  had spoiled a run's searches (1 seed in 5,750). That let a run pass having checked nothing, so such a seed fails again.
- A gateway that starts after an outage can learn its length only from wall clocks. If most voters' clocks are wrong as well,
  no design can tell, so a run has one or the other. This limit is real, and the gateway's page states it.

## Does it notice a bug?

Three were planted, one at a time, and the 32 seeds of the test suite run on each.

| Planted | Seeds that failed |
| --- | --- |
| A gateway ignores the barrier's deletes | 19 |
| Raft's log is never synced | 11 |
| Batches are never synced | 8 |

A fourth, storing one copy of a batch instead of two, proved nothing: writes simply stopped being saved.

## The long run

Seeds 0 to 9,999 all passed at commit 610a48a: 50 simulated hours, in 14 minutes with ten processes on a busy machine. They had
92,914 faults, and 1,160,757 answers with 6,591,027 hits were judged. Another 299 could not be.

| Rare path | Times |
| --- | --- |
| Writes of unknown outcome that turned out to be saved | 5,270 |
| Raft snapshot parts sent | 6,187 |
| Raft's writes waiting for a full or failing disk | 22,089 |
| Drained nodes switched off | 2,850 |
| Torn or damaged batches skipped | 1,685 |
| Damaged Raft files set aside | 311 |
| Damaged shard files found | 125 |
| Shards left behind by the log | 282 |
| Copies from a peer | 417 |

Two paths hardly ran: a copy that was cut short (17 times), and a damaged batch found while the node was running (2).

Of 3,000 more seeds on later code, one failed, and the fault was the simulator's. It emptied a second voter's disk before the
first had caught up, because a map with no leader still showed every node ready. The cluster refused and said why. The
simulator now also asks the node itself.

## Fuzzing

Seeded mutation needs no nightly compiler, and can send its input through a whole simulated cluster. 9.3 million inputs found
nothing. No coverage-guided fuzzer was run.
