# Vectors that were longer than the rest were missed

## Found by

An independent test of search. A later test of the clients found the same with long vectors that were there from the start.

## How it showed

600 vectors of length 4 joined 500,000 of length 1, and recall fell to 0.55 for over 100 s. With one vector in 100 three times as long from the start, it was as low as 0.75 after training.
After a first fix, vectors only a fifth longer still brought it to 0.8. Where all vectors point much the same way, 1.5% was enough for 0.89.

## Cause

Scores are dot products, but cells, strays and the signs of drift all went by direction. A long row lay in a cell whose level supposed the usual length, and searches stopped before it.

## Fix

Under codebooks of version 4, a row is a stray if its length over its cell's is 0.2% above what 96% of the rows had at training. The settler does not count such rows, but during a drift it
offers them new cells. When a tenth of the rows are that long, the trainer trains again. Strays' sketches get twice the margin.
Earlier codebooks keep their rules, so old commits answer as before, and the trainer replaces them at once.

## Test

In the vector tests, `longer_vectors_are_found_from_their_first_commit_however_many_come` had a recall of 0.63 with no rule, and `slightly_longer_vectors_are_found_where_all_share_a_direction` 0.74 with the first.
A third has long vectors from the start; it passes without a rule too, and guards the choice of the limit.

## Cost

A version of the codebook, and one training and move after the upgrade. Where lengths vary at all, every search scans about 4% of the rows as strays. A flood of longer vectors is scanned whole until the next audit,
and up to a tenth of the rows for good. More strays pass their sketches and are scored.

## What failed

- The first limit was a quarter above the middle length, for all cells. A tighter one had cost recall on vectors with a large common offset, because a stray's sketch has no centre. The wider margin mends that.
- One limit for all cells is also too loose where over 4% of the trained rows are long and lie together.
- With the tight limit, a drift to new subjects got no cells, since many of its rows were too long for the old ones and did not count.
- One test failed because its later rows were 30% longer by accident; they now have the same length.

## The opposite case

A test of the fix found that, with log-normal lengths, a filter that picks the shortest 30% had a recall of 0.93, where 0.2.0 had 0.975. So had any filter that left out the longest tenth.

Under the audits' random filters the best rows were now long strays, which no search misses, so the tolerance rose to its limit of 0.09. With a tolerance of 0 recall was 1.000, which cleared the sketches, our first suspect.

Where lengths differ, audits now also search among the shortest nine tenths, half and quarter of the rows. The tolerance falls to about 0.04, and the lowest recall of 14 bands of length is 0.968 or more, in ten shapes of data.
Only the choice of the tolerance changed. It travels in the log, so held searches replay as before, and a restarted trainer audits again.

`recall_holds_under_a_filter_that_passes_only_shorter_vectors` shows it. Searches of uneven vectors probe about as far as those of even ones again, and their audits follow ten filters in place of four.
