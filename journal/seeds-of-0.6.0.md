# New seeds of 0.6.0

The aim was 3,000 new [seeds](../docs/testing.md#the-simulation) with no excused failure. **2,208 ran, and two failed**, both from one stall that is now fixed.
None showed a loss or a wrong answer. The rest did not run for lack of time: they had a low priority beside CI, and gave way to the fix for 17 minutes.

## On 1cc6d848

| Load | Aim | Ran | Seeds | Failed |
| --- | --- | --- | --- | --- |
| `stories` | 1,000 | 728 | 700000-700727 | 0 |
| `rules` | 1,000 | 720 | 700000-700719 | 2: 700250 and 700353 |
| `upgrades` | 500 | 380 | 700000-700379 | 0 |
| Plain, `mishaps`, `splits` and `erasure` | 125 each | 95 each | 700000-700094 | 0 |

That is not the release's last commit. Walls at earlier releases' commits, two changes to keyword search and building, and the fix below came later.

## An emptied voter that led the map never joined

Both seeds ended with "service did not return": a voter was down a minute after the last fault. The product was wrong, and not the oracle.

In each, a voter returned with an empty disk, caught up with Raft, and won the map's election before the old leader had let it in. It needs [the fence](the-fence.md) to get in.
Its own yes does not count, since it has no era yet, so a shard must answer. But it asked the shards on its own map, and a node has no map until it has joined. So it asked nobody, for ever.
In 700250 the voter stayed down. In 700353 the dense index also took no more writes, and a drain never ended.

Two guesses were wrong. The only warning was "not the leader", from the other voters, which suggested that the node never asked itself. It does, and that refusal was not the one logged.
The handover of the lead had just changed, too, but the stall is in the fence's admission.

| Option | Outcome |
| --- | --- |
| The leader asks the shards of its roster | Chosen, in 39f85a30. A node's map is made from that roster, so it asks the same shards as any other leader would |
| A leader that has not joined hands over | Not built. It would add a rule, and an election |

## With the fix

These ran on 26feb39b plus the fix, in a development build.

| Check | Result |
| --- | --- |
| 700250 and 700353 | Pass. Each log is the same as before, byte for byte, until the voter lets itself in |
| `rules` 701000-701099, and `mishaps` 701000-701049 | All 150 pass |
| [The new scenario](../crates/tools/sim/tests/sim/emptied_leader.rs) | Passes, and without the fix fails with the seeds' message |

No seed of `stories`, `upgrades`, `splits`, `erasure` or the plain load has run with the fix.
