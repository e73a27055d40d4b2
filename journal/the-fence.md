# One fence for forced recovery

## The problem

After a forced recovery, the replaced voters may only have been frozen or cut off. 0.5.0 had three guards against them: a wait on waking, a search for earlier logs, and a check of strangers.
Each rested on clocks or on reaching the right node, and each had a known way to lose a confirmed write: wrong wall clocks, frozen monotonic clocks, and voters restarted one at a time.

## Options

| Option | Why not |
| --- | --- |
| A new identity for the recovered cluster | The old voters never hear of it |
| A lease | It needs clocks, and a frozen machine's monotonic clock can stop too |
| Ask a shard after every commit | A round trip more for each write |
| **Every voter or any one shard must still be in the era** | Chosen. The recovery reaches a voter and every shard, so the two sets meet |

An exhaustive model of three voters, a spare and three shards had found no loss under this rule, and a loss under each of eight weaker ones.
The voters answer in the replies that a write already waits for. A shard is asked only when a voter is 2 ms behind the majority. [The page](../docs/internals/forced-recovery.md#the-fence) has the rules.

## Costs

- Writes get 503 while a voter and every shard are down. Three tests had used just that state to lose a commit, and now keep a spare or a second partition's shard running.
- A node that missed the recovery needs `admin adopt`, and a shard that is off must be named.
- It was meant to save 250 lines. With its tests, the change added about 800.

On real processes, 120 deletes one after another were timed with three voters and two shards. The machine was very busy (a load of 113-133 on 32 cores), and
the new program was a development build against 0.5.0's release build. So these medians of three alternate runs, in ms, show only that there is no large cost.

| | All up | One voter dead |
| --- | --- | --- |
| 0.5.0 | 15.7, 11.7, 9.5 | 23.8, 14.6, 14.7 |
| The fence | 19.0, 21.7, 12.8 | 14.5, 14.1, 20.3 |

In the simulation a delete takes 8.06 ms with all up, and 8.05 ms with a voter dead. Of 100 deletes, 51 and 100 asked a shard. I had guessed few for the first, but one late voter has
the shards asked for a second. In 100 seeds, with its faults and delays, the nodes served 21,857 questions about their era beside 66,134 confirmations. That includes the leader's polls while it hears no shard.

## What the model lacked

- **Reads.** The wait on waking had also stopped barriers. Without it, a woken gateway passed its old voters' barrier, and the shards showed it a filing that the new log had sealed. Reads now carry the era.
- **Two recoveries that know nothing of each other** both began era 1, so each would have passed the other's fence. An era is now the time and 16 random bits, and every group is forced to it.
- **Emptied disks.** The woken voters would refill the forced voter or a shard, and then ask it. An emptied node now has no era until the log has passed the fence without it. So with every shard down, an emptied voter needs `adopt`.
- **Finding the new log.** A replaced log that goes on answering heartbeats keeps its nodes from ever looking elsewhere. It now stops once it finds a node in a later era.

A second cluster is easier to make than it sounds. The first run of the runbook on real processes started a shard that had truly been off just as the old voters woke. Their gateway showed a
deleted filing, and confirmed a write. The runbook now says to keep such a shard off until they are adopted.

## Two holes in "every voter"

A second reader found that two cases which we had called inherent pass only by the voters' word: the forced voter returns with a disk from before the recovery, or the recovery was forced on a former voter.

| Option | Why not |
| --- | --- |
| Always ask a shard | It ends both, and deletes code. But no write, and no delete, would be taken while all shards are down, which earlier releases promised. With one shard that is every restart |
| The leader remembers which starts of the voters a shard has followed | A change of leader forgets it |
| **A shard vouches for each voter, once after each start and each change of voters** | Chosen. It costs a write nothing. The shard saves those voters, so a recovery learns of them |

The price is that writes wait for a shard if a voter restarts while all shards are down. Two kinds of voter need no vouching: a sole voter, of which a shard is told before it becomes one, and the survivors of a recovery that the running process has seen, since all shards may be off then.
A first version exempted only a sole founder, and left the announcement of a skip behind the fence. Two simulated tests showed both to be wrong: a forced sole voter took no write after a restart, and restarted voters with no shard made no commit at all, so a gateway could not close the cluster.
