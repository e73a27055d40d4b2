# One dense stopping rule for the cluster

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
