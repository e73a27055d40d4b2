# Timing the other shapes again

Keyword search, dense search and applying had all been rebuilt against the stand-in, so we timed the shapes that they were not
tuned to. [earlier-figures.md](earlier-figures.md#other-shapes) has the results. We expected trouble from the guessed keyword
threshold among ties, and from sketches among near-duplicates and in 768 dimensions. None showed. Two other things did.

## Drift hid inside the means

Every new vector came from an unseen region, at 2,000 writes/s into 600,000 documents. Recall among the neighbours written in the
last 30 s, one figure a run:

| | First minute | Next minute |
| --- | --- | --- |
| a838651 | 0.882 | |
| With sketches | 0.881, 0.877 | 0.949 |
| With the newest rows audited on their own (f3e461f) | 0.921, 0.930 | 0.958, 0.968 |

We first blamed the sketches, since an older run had given 0.935, but the old build missed as much. The audit measured each kind
of query over all its neighbours. Drifted rows were a few in a hundred of those, so every mean stayed above 0.96, and the first
directive came 20 s into the drift. Now, while the newest rows fit their centroids worse, recall among them is a class of its own.
The first directive came after 8 s, and dense search went from 1.6-1.9 ms to 2.0-2.1. An index without drift has no such class.

The first minute still misses 0.95. The audit's "newest" are a twelfth of the partition, which is half a minute of these writes, so
early drift is diluted. No audit runs while the next codebook is trained and filled, either. A shorter window would have too few
neighbours to measure; we did not try one. The small classes are noisy already: under drift, many audits now send a `Tune`.

## A narrow date filter took the wrong plan

CPU ms of the dense stage for a search of 2.5 million documents:

| Share passing | a838651 | Sweeping cell by cell | With cells priced (4e3601d) |
| --- | --- | --- | --- |
| 0.1% | 2.8, 2.6, 3.1 | 7.7, 8.0, 8.0 | 2.3, 1.9, 2.3 |
| 0.3% | | | 3.4 |
| 1% | 3.0 | 4.5 | 3.4 |
| 10% | 3.9 | 3.4 | |
| 50% | 4.7 | 3.4 | |

The plan priced a sweep by its rows. But a narrow filter has most cells probed, and starting on a cell's few rows, in every segment,
costs more than testing them. With that cost added, filters under about 0.4% look their rows up instead. The plan for 1% did not
change, so the difference in that row is noise between runs, and a838651 may still be a little cheaper there. Sweeping the whole
column once into a list might beat both ways around 1%, and was not tried.

## Not explained

At 300 searches/s, the median was higher than a838651's on neighbouring cores: 16 and 27 ms against 10 for plain searches, 12-13
against 6 for phrases, and 14 against 8 for connectors. Plain searches took a third less CPU. The [pacing of search
links](routing-and-queues.md) is the likely cause, but we did not switch it off to see.

On real opinions, two of our first three runs missed 14-52 of 600 connector searches, while a838651, run in turn, missed none. The
machine's load average was near 290 at the time. In three more pairs on a calmer machine neither build missed any, and their CPU
was about the same. So we put it down to starved cores, but have not ruled out that the new build sheds sooner when starved.
