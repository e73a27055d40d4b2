# Fair shares of search time

## The problem

An analyst searched five times a second while another key kept 512 ordinary searches in flight. 57 of the analyst's 75 were refused. Gateways
shed every search with the same odds, and shards served them in order of arrival.

## Options

| Option | Verdict |
| --- | --- |
| Each gateway sheds the key with the most searches or seconds there | Not built. A gateway that has only the analyst sees the flood's queue, and sheds the analyst. Seconds at a gateway are mostly waiting, so they count a cheap search like a dear one |
| Gateways label calls with their key's rate, and shards drop by the label | Not built. A flood over four gateways counts as four keys |
| Gateways exchange their tables of use | Not built. The traffic grows with the square of their number |
| Shards keep a moving mean of each key's time, and put the heaviest in a second line | Not built. A flood starts with no history, so until the means cross, the usual key is the heavy one. A window short enough for that is mostly noise |
| Shards serve the key that has had the least for its share, and gateways shed each key by its own wait | Chosen |

The last needs no estimate of any rate. A key that wants less than its share has no line, and so no wait and no refusals. The gateway's rule for
shedding is the old one, with a state for each key, so one key alone is treated as before.

## Figures

From the simulation's `overload` tests: three shards of one core, which answer 1,000 searches a second. Time is simulated, so they repeat exactly.

| Usual key | Beside | Its misses | Its p99, ms | The others' answers a second |
| --- | --- | --- | --- | --- |
| 400/s | 2,000/s, through the same gateway | 0 of 2,815 | 42 | 610 |
| 400/s | 2,000/s, through two other gateways | 0 of 2,835 | 77 | 548 |
| 400/s, through three gateways | 2,000/s, through one of them | 0 of 2,724 | 56 | 599 |
| 400/s | 100/s that each cost twenty times as much | 0 of 3,997 | 106 | 10 |
| 10/s | Twenty keys of 150/s | 0 of 62 | 135 | About 48 each |

Two keys with shares of 1 and 3, which offered 1,500 and 1,000 a second, got 261 and 727. The dear key had time for 30 a second, but most of its searches
ran out of time among the parked jobs.

On real processes, three shards of one core held 40,000 documents of the stand-in. The usual key sent 42 searches a second, and the flood 1,000 for 30-40 s. Old and new ran in turn, as
development builds, on a machine with a load average of 90-350. The new one also had the changes [for slow shards](after-a-loss.md).

| | Before, in four runs | After |
| --- | --- | --- |
| The usual key's misses, of about 1,650 in the flood (1,250 in the last) | 857, 1,094, 920, 711 | 0, 7, 0, 0 |
| Its p99, ms | Missed | 98, 344, 125, 56 |
| The flood's answers a second | 505, 349, 443, 432 | 337, 274, 332, 735 |

The last row follows the machine's load, and does not settle whether fairness costs any capacity. In the simulation, the answers of both keys come to 95-101% of it. In one more run, all
gateways, voters and the load shared one crowded core. The usual key then missed 7% in the flood, and 1% in a later run with no flood.

## What went wrong

**Dear searches got round it.** Jobs that outlast a turn are parked, and under overload a pile of parked jobs takes the cores from the new ones. That rule knew no
keys. A flood of 60 ms searches cost the usual key 62 of 3,997, with a p99 of 170 ms. Now the pile holds up only keys that have had as much as its owners. Its
first fifth of the time is still taken from all, or among thousands of light keys no dear search would ever end.

## What it does not do

- Shares hold on each replica, not on their sum. A key whose gateway sends all its searches to one replica for a moment can be over its share there. That showed as
  a longer p99, and not as refusals.
- A gateway's own threads serve all keys alike. It lays their queue to the keys with the most searches for their shares, which is not by time. Refusing a
  flood costs the gateway CPU too, and no share helps once that alone fills it.
- The bounds on memory, such as 8,192 open requests, are common to all keys.
- Each wave updates the state of every key that searched in the last few seconds. That is nothing for tens of keys, and was not timed for thousands.
- Under overload, gateways spend their whole budget of hedges, as they did before: 256 calls, and then one in a hundred. That is waste while every replica has a queue.
