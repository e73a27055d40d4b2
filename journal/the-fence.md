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
- **What it costs a write has not been measured.**
