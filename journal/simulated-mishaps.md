# Mishaps in the simulation

The simulation's faults never lost more than the copies cover, and never included an operator's mistake. Several of 0.2.0's worst
losses were of those kinds. [`--load mishaps`](../docs/testing.md#the-simulation) draws them, and leaves the other loads' seeds as they were.

## Does it find the bugs?

Each fix was switched off in turn, and the first seeds of its mishap were run. With nothing switched off, they pass.

| Switched off | Seeds that failed | How |
| --- | --- | --- |
| The checks that keep [`init` from founding on a spare](bugs/init-on-a-spare.md) | 7 of 8 | It was accepted, or left a second log |
| [A recovery's guard asking beyond the named nodes](bugs/recovery-through-a-former-voter.md) | 3 of 8 | It was accepted |
| [A sole voter's doubt of its disk](bugs/old-disk-of-a-sole-voter.md) | 2 of 8 | Raft panicked |
| [Copying the chosen replica](bugs/shards-ahead-of-a-recovery.md) after a recovery | 7 of 16 | Replicas differed |
| The refusal of a session that a recovery lost | 2 of 8 | A session did not show its write |
| [A shard's mending of an unreadable file](bugs/unreadable-sector.md) | 3 of 8 | A replica never became ready |
| [An erasure's wait for a trade](bugs/erasure-during-a-trade.md) | 1 of 8 | The erasure never finished |
| [A drain's wait for a kept copy](bugs/drained-trader.md) | 5 of 8 | A replica never became ready, and writes stopped |

Mandates were not tried by themselves. They matter only once another check has failed.

It also found [one new bug](bugs/old-disk-never-finds-the-cluster.md).

## What failed

- The stray commands at first named log nodes at random, and found nothing with the checks off. The change of voters before them used up
  the spares, and the former voter was seldom named. They now aim at those two.
- The oracle of `tidemark check` allows no loss, so a forced recovery needed a load of its own. That load is also lighter, but a seed
  still takes about 9 s of CPU: an idle cluster commits all the time, and the log is first trimmed after 45 s.

## What it leaves out

- A forced recovery's seeds do not check that a log node has its batches when it becomes ready, since some are on no node.
- They excuse the loss of any write from 12 s before the first node stops until the recovery ends. In a third of them no shard stops, and then a write that was once read must stay.
- The lighter load reads by id, and does not search.
- An old disk always knows the other log nodes, and only one is old at a time.

## A false alarm

Seed 622 of 5ebdb26 said that a log node was ready without a batch. The log nodes' disks were full, and the node was just back from a cut. A traced replay showed it dropping all but one of its 16
batches' records just before it became ready, so it had learnt from another voter that they were trimmed. The check read the trim point from the node's own copy of the log, which was still behind.
Before it reports a missing batch, it now asks every log node whether that commit is trimmed. Seed 622 fails on 72ac674, plain and with `--load rules`, and both pass with this alone.
The question is asked only then, so no seed that passed is reshuffled. With a log node made ready before it has its batches, the check still fails 11 of seeds 0..60.
