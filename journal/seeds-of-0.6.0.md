# New seeds of 0.6.0

The aim was 3,000 new [seeds](../docs/testing.md#the-simulation) with no excused failure. **3,000 ran on two builds, and three failed.** Two were one stall, which is now fixed. The third is open.
None showed a loss or a wrong answer.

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

## On c32ed15f

That has the fix. 792 more seeds ran: 280 of `rules` from 710000, 272 of `stories` from 711000, 120 of `upgrades` from 712000, and 30 each of the plain load, `mishaps`, `splits` and `erasure`, from 713000, 714000, 715000 and 716000.

**`stories` 711052 failed, in the same words.** One of five voters came back emptied after 42 s, during which the other voters had no leader. Two of the three shards had moved to new addresses, and the third then crashed.
The voter rejoined three Raft groups, but was never let in: "this node joins once every voter or any one shard has answered the leader". We did not trace why no shard did, and it has no scenario yet.
