# Two juries, and tolerance by nearness

**Problem.** On real text the dense stage took 2.1 ms of a search, and its budget was 1.3. Under [one rule for the cluster](one-dense-rule.md), each partition scanned past the stop and followed
81 leaders for fear of being asked again, and one search in eleven was asked again anyway. Real queries had a recall of 0.987, because made-up queries about a document's details set the tolerance for all.

**Method.** The store's `partition` benchmark with `--cluster`, **at rest**, on a Zen 3 virtual machine without AVX-512 whose load average was 100 to 400. Times are thread CPU of all partitions.
Unless a table says otherwise, there are 10 million real-text vectors in two partitions, with no texts. Small changes took turns from search to search within one process.

## Juries

Each half of the slots follows 66 leaders, and stops by them alone. A partition that is one half applies the rule itself.

| Option | Verdict |
| --- | --- |
| A directive chooses one jury or two | Not built. It changes a stored format, and a partition may still have to answer for both at an old commit |
| A partition with rows of both juries searches twice | Not built. It doubles the cost of a lone partition |
| **Two fixed juries, with a board for each in one pass** | Chosen. No stored byte changes, and no cluster trains again |
| Each jury ends its own band of scores | By arithmetic, a third of the searches would need a second pass. So the band ends at the cluster's 103rd merit, or at the higher gate |

A jury with over 66 of the best hundred costs a second pass, and no recall. By arithmetic that is about one search in a thousand.

Scouts fit this as they did the last rule: a floor and a reach are a `Cut` for each jury, which a brief already carries. The umpire does not yet check a floor that is only a guess.

## Nearness

We replayed an audit's brute-force lists under each rule, with 384 of the workload's queries among them. Each rule got the greatest tolerance at which every kind met its target.
The figures are cells scanned and recall, before sketches hide any rows. `s` is the score of the centre that ranks 16th, less the mean, over the scatter.

| The tolerance is multiplied by | Tolerance | Real queries | Documents | Details | Random |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.060 | 347, 0.987 | 244 | 902, 0.960 | 1,141 |
| `s / 3.8`, up to 1 | 0.088 | 298, 0.981 | 197 | 915, 0.960 | 1,255 |
| `(s / 3.2)^1.5`, from 0.25 to 1 | 0.083 | 282, 0.979 | 194 | 925, 0.960 | 1,294 |
| **The same, from 0.7** | 0.080 | 294, 0.981 | 198 | 908, 0.960 | 1,209 |
| Also divided by the last leader's lead | 0.097 | 291, 0.982 | 200 | 916, 0.961 | 1,317 |
| A regression of the misses on six features | | 290, 0.984 | 201 | 844, 0.961 | 1,215 |

The scatter makes `s` independent of lengths and of a common component. Measuring by the deviation of the centres' scores gained nothing, nor did other powers of lateness.

**Wrong guess.** We began with a least nearness of 0.25. At 384 dimensions a random query then took 28 ms, for a recall of 0.994 that nobody asked for.

## What each change gained

| Change | By itself |
| --- | --- |
| Juries | About a fifth, by subtracting the others from the whole. Further rounds fell from 0.089 a search to 0.009 |
| Nearness | 15% fewer cells. A tolerance that saved 12% of the cells saved 6% of the time, so about 7% |
| Finding a row once, though both its entries pass | 1.3%. Rows found fell from 811 to 685 |
| Sending the first round's likeliest entries ahead | 3.5% of an unfiltered search. Records read fell from 12,200 to 8,200 |
| Reading the best 128 entries' cards first | A tenth fewer cards, and no time that showed through the noise |

## Results

µs a search, in three alternating runs, each build after its own audit. The searches are not those that the changes were tuned on.
The later build has a least nearness of 0.25, which by the table above flatters real queries by 4% of their cells. It also has an unrelated change by which searches take fewer notes on what they read.

| | Before | After | Recall@100 after |
| --- | --- | --- | --- |
| 10 million, words binding nothing | 2,339; 2,813; 2,727 | 1,637; 1,972; 1,572 | 0.974 unfiltered, 0.979 to 0.988 filtered, 0.976 fresh |
| 2 million with texts, the whole mix | 1,367; 1,483; 1,211 | 874; 1,152; 915 | |
| … required words | 330; 344; 286 | 284; 383; 306 | |
| 500,000 of 384 dimensions | 2,518; 2,894; 2,159 | 1,676; 1,535; 1,545 | 0.983 to 0.999 |
| Stand-in, 160,000 of 1,024 dimensions | 6,514; 6,554; 6,109 | 4,535; 4,126; 4,633 | 0.982 to 1 |
| Stand-in, 1.2 million | 1,584; 2,036; 1,698 | 1,131; 1,201; 1,034 | 0.969 unfiltered, 0.964 fresh |
| 400,000 in 16 partitions | 3,550; 3,848; 4,077 | 3,612; 3,537; 4,038 | |
| 500,000 in one partition | 803; 792; 692 | 848; 756; 714 | |

**One partition gains nothing, nor do sixteen.** The one scans until the later jury stops. With sixteen, further rounds rose from 0.28 a search to 0.36. At 1,024 dimensions the earlier build's last two runs kept the later one's tolerance, 0.014 in place of 0.020.

The first row's recall was measured at the highest tolerance that an audit allows, 0.09, where audits chose 0.084. Made-up details then had 0.954, and random queries 0.975. At 384 dimensions details had 0.985.

On a real cluster of 250,000 documents under 2,500 writes/s, recall in each 10 s was at least 0.984 under drift and 0.985 under a dump. The top ten overlapped exact floats by 0.988 and 0.997. That is one run of each.

## The roofline, and what failed

An unfiltered search of both partitions weighs 380,000 entries in about 65,000 lines, at 15 ns a line on this crowded machine, where a quiet Zen 3 takes 9 to 11. That is two fifths of its time.
The rest is mostly about 13,000 scattered lines, of records, cards and rows, and its samples fall on the prefetches. Only reading fewer lines can gain much.

| Idea | Result |
| --- | --- |
| Weighing 26, 32 or 48 of a sketch's 64 fields, and not 40 | Within 1%: what columns save, cards cost, at 70 to 80 ns each |
| A margin of 0.7, 1.0 or 1.6 spreads, and not 1.3 | No cheaper. A narrow one loses recall, and has searches go further |
| Planes of single bits | Not built. By arithmetic, 64 chosen bits tell as much as 32 fields, and those gained nothing |
| Merit by a card's own estimate, so that only the last leaders' rows are found | Not built. Its error of about 0.002 would decide among near-duplicates |
| Testing last, under a gate that is a guess | Not built. Finding and testing rows is a fifth of the stage, and this might save half of that. It needs a proof that no earlier round stopped, and a second scan when the guess fails |
| Longer bursts of prefetches in the columns | Not tried. [Their distance](dense-stage-costs.md#columns) made little difference on Zen 3 |
