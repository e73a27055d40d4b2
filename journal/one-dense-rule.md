# One dense stopping rule for the cluster

The rule now stops [each half of the slots by itself](dense-juries.md).

**Problem.** Each partition stopped scanning cells by its own rows, so approximate answers depended on how rows were divided. A hold could then not give the same
bits after a split: a prototype's halves differed from their parent in 24% of dense lists.

## Options

| Option | Verdict |
| --- | --- |
| Children imitate their parent's rule, with its slots as an argument | Every hold would have to name its layout, and a restore into other partitions would still change answers |
| Cap each row's merit by its cell's level, so that the answer is an exact top k and needs no gateway | Not built. It is the reach table of versions 1 and 2 again, which scanned four times as many rows, since it can't see that a filter passes only far rows |
| Fix the reach from the query and a count of matches | Not built, for the same reason |
| Let a fixed range of slots decide for all | A further round for every search, and a hot partition |
| **Partitions guess and report, and the gateway applies the yield rule to their merged leaders** | Chosen. A wrong guess costs a round, never a bit |

## What else depended on the partitions

The plan in [cell-table.md](cell-table.md) said that rounds follow from the query and the codebook alone. That was wrong, and it overlooked four more things.

| Dependence | Change |
| --- | --- |
| Rounds tripled while a partition lacked rows | They always add two fifths |
| A partition went on until it had `candidates` rows whose sketches promised their whole scores | Dropped. The cluster's 128 leaders already keep the list full |
| Whether matches are few | The gateway adds up the samples. The limits doubled, so two partitions choose about as before |
| Bands after later seals, and the exact search when they run out | The gateway asks for each further band |
| A move from no codebook, or an earlier one, was searched as version 5 | Rows with no sketch promise everything. Both generations are scanned side by side, under one sum of lateness |

`dense_answers_are_the_same_with_any_number_of_partitions` compares real stores in 1, 2, 3, 8 and 32 partitions, under filters, required words, ties, moves, holds, skewed views and mass seals.
The lone partition applies the rule by another path, so it also serves as the reference.

## The count of documents left out

While an index holds at most 16,384 of a partition's documents, that partition looks for the ones left out in a pass of its own, and stops it by its own rows. So `left_out` can depend on the partitions.

No promise forbids that. Promise 8, and so promise 12, repeat hits, order and scores, and a receipt does too. The count is of would-be candidates, and promise 7 lets the dense stage miss a neighbour.
To see how far it strays, real stores with 300 token vectors for 12,000 documents were searched 960 times, in 2, 3, 8 and 32 partitions and in one.

| Search | Of 7,680 counts, those that differ from the lone partition's |
| --- | --- |
| `exact` | None |
| Approximate | 3, each by one: 93 against 94 twice, and 97 against 96 |

| Way to make them equal | Why not |
| --- | --- |
| One pass always | With no eligible rows to stop it, every search scores every row, just when a fleet of writers is down or has not begun |
| A second survey and umpire, for the rows left out | A new protocol and a further round. The partitions would also have to agree that the index is nearly empty, and old holds' counts would change |

So the code stays, and api.md now says that the count is as approximate as the candidates. The tests bound the difference, also for a hold across a split, and allow none for the keyword stage or `exact`. A later release [ended the difference](left-out-across-a-split.md).

## Tuning

The store's benchmark with `--cluster --bare --dense-only`: 16 million real-text vectors in two partitions, at rest, 2,000 searches, with recall over 750. Times are thread CPU of both partitions
together, on a virtual machine with AMD EPYC (Zen 5) cores and a load average over 200. The settings alternated every 25 searches in one process.

| | Dense µs | Further rounds a search | Recall@100 |
| --- | --- | --- | --- |
| **128 leaders, a caution of 0.4, a tolerance of 0.07** | 1,579 | 0.073 | 0.983 |
| A caution of 0.15 | 1,587 | 0.187 | The same |
| A caution of 0.7 | 1,713 | 0.036 | The same |
| 115 leaders | 1,539 | 0.071 | 0.982 |
| A tolerance of 0.09 | 1,437 | 0.062 | 0.974 |
| A tolerance of 0.105 | 1,362 | 0.054 | 0.966 |

## What it cost

At the same tolerance and recall, the dense stage was 9% dearer than when each partition stopped for itself: 1,746, 1,572 and 1,540 µs against 1,593, 1,440 and 1,392, side by side on other searches.
A partition must scan past the cluster's stop to avoid a second round, and what it finds there is thrown away. The stand-in's tight topics fare worse, since its yield falls slowly once a topic is used up:
at 1.5 million documents a fifth of the searches took a further round, and the stage cost 1,073 µs against 815, in one run.

[Bursts of prefetches](cell-table.md#a-second-look) then won back about 6%. With each build's own audit on 4 million vectors, a very busy machine could not tell the two apart:
1,010, 1,252 and 951 µs at a recall of 0.978, against 1,097, 959 and 1,127 at 0.982.

**Carrying on where the first reply ended, in place of scanning again, was not built.** A second ask has the cluster's gate from the start, and mostly doubles the cells anyway. By arithmetic it would save 3 to 6%,
and the gateway would have to match a row's two entries across replies.

## Many partitions

3.5 million real documents with their texts, at rest, with the workload's whole mix and no network. Both clusters ran side by side on the same searches, three times. Each trained its own codebook.

| µs a search, in all partitions | 2 partitions | 32 |
| --- | --- | --- |
| Dense | 943, 857, 796 | 4,401, 4,524, 4,296 |
| Keyword | 1,416, 1,409, 1,273 | 4,382, 4,481, 4,190 |
| Token | 118, 122, 115 | 347, 376, 341 |
| Further rounds | 0.05 | 0.22, and 0.45 with no filter |

**The stages cost about four times as much at 32, where the goal was three**, and calls come on top. Each partition visits every cell of the search, however few of its rows are there.
It also has only four of the cluster's leaders, so it guesses from its best 24, and one of 32 such guesses often falls short.

| Idea | Result at 32 |
| --- | --- |
| Guess whether matches are few from all of a partition's rows, and not its sample | Further rounds by courts and years fell from 1.5 to 0.8 a search, with lists that were too shallow in both runs. Kept |
| No columns for cells of under 64 entries | 60 bytes a document less, and no time that showed through the noise. Kept |
| Guess from the best 8 rows | Dense 12% cheaper, with half as many further rounds again |
| Guess from the best 40, with half the caution | 11% dearer, for a fifth fewer rounds |
| No guess: every partition scans 9 or 11 rounds | 19% and 16% cheaper, with a tenth and a quarter fewer rounds. But 13 rounds were 12% dearer, so the number depends on the data. A gateway could learn it from its recent searches, which is the next thing to try |
| An eighth of the partitions go first, and give the rest a floor and a reach | Not built |
| Rerank only the cluster's candidates | Not built. It would save 230 µs here, for a round of 32 calls |

## Wide vectors

Two million real-text vectors of 384 dimensions in two partitions cost 2,840 µs a search, at a recall of 0.978. Reading four, six or all eighths of the columns, or a margin of 1.0, each changed that by 3% or less.
Columns took a fifth of the profile, and finding and scoring rows a quarter. Wide rows still have no cards, and 1,024 dimensions were not timed.
