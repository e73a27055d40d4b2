# Scouts

**Problem.** At [400 million documents](400-million.md) a search took 89 ms of CPU in 40 partitions. Each has 2.5 of the best hundred, but must find ten to be safe, and 24 dense leaders to guess
where its jury stops. It learns its threshold as it goes, and so spends most of its time below the cluster's.

**Method.** The store's `partition` benchmark with `--cluster`, at rest, on a Zen 3 virtual machine whose load average was 60 to 240. Times are thread CPU of all partitions. Each search ran under every variant,
in separate passes with the variants interleaved, and every list was the same under all. Each table is one run.

## The design

An eighth of the partitions gather first. From their lists the gateway sends the rest four hints.

| Hint | If it is wrong |
| --- | --- |
| A keyword floor: the scouts' rank that lies 2.5 deviations below the cluster's cut | The inquiry treats it as a list's end, and asks again |
| One dense `Cut` for both juries: a floor of merit, and a number of rounds | The umpire bounds the late yield from the rows above the floor. If that proves nothing, or the rounds end too soon, it asks again |
| That matches are many, so that nobody samples them | It is no guess |
| A floor of token scores, for the hits that come with the candidates | The page fetches one more |

The hint of cells is cut to the rounds, and a cell travels in two bytes, where it took 3.5.

Where a forced recovery has left different codebooks, the umpire goes by whichever survey has leaders, so a floor could change an answer. Each partition therefore tells a fingerprint of its codebooks in
the first round, and scouts are used only if all agree. Checking the surveys afterwards would need no message, but would double every search until the next training.

## What it gained

The stand-in, 2.4 million documents in 40 partitions, 400 searches. Times are µs.

| Scouts; margin; calm excess | Keyword | Dense | Token | Further rounds | Calls in those | Bytes to a partition |
| --- | --- | --- | --- | --- | --- | --- |
| None | 3,309 | 15,859 | 889 | 0.47 | 3.0 | 2,332 |
| 5; 2.5; 0.4 | 2,106 | 11,157 | 704 | 0.25 | 3.0 | 1,855 |
| 5; 2.5; 0.6 | 2,097 | 10,446 | 725 | 0.32 | 5.1 | 1,730 |
| 5; 2.5; 0.8 | 2,128 | 10,462 | 758 | 0.44 | 8.8 | 1,624 |
| 5; 2.0; 0.6 | 2,138 | 10,500 | 741 | 0.34 | 5.7 | 1,728 |
| 3; 2.5; 0.6 | 2,098 | 10,092 | 748 | 0.32 | 6.9 | 1,677 |
| 8; 2.5; 0.6 | 2,192 | 10,822 | 725 | 0.35 | 4.4 | 1,752 |

The optimum is flat, so we took 0.5, for fewer further rounds. All rows have the two-byte cells.

| In 40 partitions | No scouts | Five | Ratio |
| --- | --- | --- | --- |
| The stand-in, as above | 20,057 | 13,268 | 0.66 |
| The same, 500 searches, once the dense stage read its first cells together | 18,424 | 12,931 | 0.70 |
| Real text, 2 million, before that | 11,832 | 8,002 | 0.68 |

On real text only half of the searches had a dense hint, since at that size most filters and required words leave few matches. The gateway's part fell too, from 524 to 437 µs, with shorter lists to merge.

## One partition of ten million

The partitions above are small. The aim was that one of ten million, acting as one of 40, take 0.65 of 0.5.0's CPU. **On Zen 5 it took 0.73 to 0.86.**

    partition FOLDER --partitions 40 --documents 10000000 --max-tokens 8 --token-bits 2 --seed 54 --searches 4000 --warm-up 6000

It takes an eighth of the searches as a scout, and gives the rest hints from its own earlier replies. The builds took turns, at a load average of 67 to 140. Times are mean µs.

| Run | Build | Keyword | Dense | Token, statistics and fetch | After the stages | All | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 484 | 335 | 36 | 7 | 861 | |
| | 0.6.0 | 458 | 139 | 28 | 5 | 629 | 0.73 |
| 2 | 0.5.0 | 483 | 339 | 37 | 7 | 866 | |
| | 0.6.0 | 476 | 142 | 29 | 5 | 651 | 0.75 |
| 3 | 0.5.0 | 466 | 309 | 32 | 6 | 814 | |
| | 0.6.0 | 470 | 145 | 36 | 53 | 703 | 0.86 |

In the last run the guard verified 3 GB again, presumably after a page-in. Two more pairs, each running at once, gave 0.84 and 0.81. Two such pairs had no hints:

| | Keyword | Dense | All |
| --- | --- | --- | --- |
| 0.5.0 | 370, 446 | 259, 310 | 663, 798 |
| 0.6.0 with no hints | 572, 581 | 259, 268 | 875, 897 |

**So the hints are the whole gain,** about a fifth of the keyword stage and two fifths of the dense one. We had expected floors to bring the keyword stage below 0.5.0's, but they only pay for what
[coarse cells](keyword-coarse-cells.md) cost short searches with AVX-512. Its new samples are in unpacking and adding the sparse lists. On Zen 3 those cells gained a quarter, so the ratio may be better there.

| Alike | Not alike, or left out |
| --- | --- |
| The documents, the searches, the machine, files in memory, and a build without link-time optimization | Each build loaded its own store: 18 keyword segments against 14, and a tolerance of 0.042 against 0.058. Without hints both had a recall of 0.997 |
| 0.5.0's benchmark was patched to take 40 partitions, and to make the same searches once before, untimed | That first pass was lacking in the runs with no hints |
| | Further rounds, which both would have. Its own floors are a little lower than five scouts' would be |
| | Writes, calls and the gateway |

## Waves

Searches waited about 20 ms for a wave from 16 partitions on. The unloaded pace now stops at 15 ms, and still reaches 40 while searches queue. That is meant to pay for the scouts' round.
Real clusters of 40 ran three times on one machine, which was too crowded to show it. Their checked answers kept the promises.

The simulation had 40 partitions of three one-core replicas, three gateways, a round trip of 4 ms and 900 searches a second. A gather took 1 ms, or 3 ms for 9% and 8 for 1%, so shards were two fifths busy.
Hints saved no time there, so this is the scouts' cost without their gain. Each figure is p50 and p99 in ms, over 1,805 searches of which none was missed.

| | Calm | One replica at a quarter of its speed | One killed | A whole partition at half its speed | Calls a second from each gateway |
| --- | --- | --- | --- | --- | --- |
| A pace of 40 ms, and no scouts | 66, 102 | 67, 108 | 66, 99 | 82, 138 | 2,840 |
| 15 ms, and no scouts | 35, 54 | 37, 63 | 36, 55 | 41, 76 | 5,690 |
| **15 ms, and scouts** | 52, 73 | 52, 81 | 52, 77 | 59, 91 | 5,720 |

The pace takes 31 ms off the median, and doubles the calls. Scouts put 17 back. A slow partition costs them no more than it did, since it gathers in only one of their two rounds.

## Why hits seemed dearer

In the crowded clusters the shards' `fetch` was 1.5 to 2.3 times that of 0.5.0, about 20 µs more a partition. By arithmetic they now bring about 40 hits where 0.5.0 brought 120, so we looked at what the figure counts.
Hits are now fetched inside the gather's job, and the meter gives `fetch` everything after the last stage: building the reply, freeing the search's memory, and the guard's check of all that the stages read.
0.5.0 counted that under no kind of work. It is the column "After the stages" above, which is 5 to 7 µs, but was 53 and 69 in two runs in which the guard verified again. A fetch itself takes 10 µs in both builds.
That is enough to explain the difference, though we did not profile those clusters. Nothing was changed.

## Not built

| Idea | Why not |
| --- | --- |
| One scout of two partitions, to spare the busier one | It saves 105 to 115 of that partition's 1,480 µs on real text, all in the keyword stage, and costs a round |
| Scouting in the first round, beside the statistics | The scouts would have to gather again, which by arithmetic costs an eighth more |
| No early hits among many partitions | By arithmetic it saves 2% more than their floor does, for another round |
| An idle shard that hardly wakes | It wakes 430 to 540 times a second, for 2.4% of a core. [Timers that wake together](the-rest-of-a-search.md#left-alone) have been tried. The rest follows the commits of idle indexes, which staleness needs |

## The gateway

Its profile for two partitions is still [flat](the-rest-of-a-search.md#the-profile): the kernel 18%, the runtime 13%, snippets 7%, HTTP, the allocator, copying, postcard and parsing about 6% each, ranking cells 5%.
Two things stood out. Listing a hint of 1,024 cells went through all 16,384, since its bound by blocks was then no bound: 2.6%. It now finds the level by bisection. And judging staleness made dozens of
binary searches under a lock, which now look at the newest commits first: 1.5%. Those are their shares before; neither gain was timed. The second parse of a query with connectors is at most 1%, and stays.
No future is over 3.3 kB, so the copying is not theirs. **A gateway's search remains at over four times its roofline.**

## What stands in the way

Every partition still reads every cell that the rule scans, and its rounds grow by two fifths each. A search that is asked again starts over: such calls are a tenth as many as the first ones.
