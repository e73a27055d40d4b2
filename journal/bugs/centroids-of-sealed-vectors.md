# Sealed vectors stayed on disk as centroids

## Found by

An independent test of the operator's tools.

## How it showed

With 2,000 real and 18,000 blank vectors, 26 of 200 sealed vectors were still in the codebook after `erase --wait`. So were 15 of 200 in a codebook that 0.1.0 had trained and a hold kept.

## Cause

A centroid of too few rows is replaced by the mean of eight. Blank rows counted among both, so that mean was often one real vector. 0.1.0 did not replace such centroids at all. An erasure does not look at codebooks.

## Fix

Blank rows no longer count. That leaves the codebooks of earlier versions.

- An erasure waits until none that may copy a row is in use. The trainer replaces it, now also in an index that has shrunk below the size for training.
- A hold keeps its codebook, and changing a centroid would change its answers. So the erasure lists and ends the hold, if the unsealed rows don't account for every centroid.
  A centroid is accounted for if a mean of its cell's rows lies far nearer to it than single rows do, or if it is a weighted sum of a few neighbours.
- 0.2.0's codebooks are in doubt only if they show blank rows: those shorten the first cell, and many lower the mean fit.

**What can't be known.** Once a sealed row has been merged away, nothing names its copy, so the verdict is an inference. It errs mostly towards ending a hold: the copy of a row that an edit replaced looks the same,
and so do a mean of two that has lost one, and 0.2.0's mean of eight among many blank rows. It can miss a copy whose cell has since filled with rows that lie evenly around it.

The limits come from a model of 0.1.0's trainer on five shapes of data with 8, 64 and 384 dimensions, at the size of training and at four times that. A mean's distance, over the middle row's, was at most 0.11, but
0.18 to 0.25 for one loose shape after growth. That of a copy whose cell a new subject had filled was at least 0.2. In thin cells, a copy's was at least 0.38 of the nearest row's.

## Test

`no_centroid_is_a_copy_of_a_row_among_blank_ones` in the trainer's k-means, `lone_rows.rs` in the vector tests, and `a_sealed_vector_that_is_a_centroid_of_a_held_codebook_is_erased` in the store's. `a_copied_centroid_is_found_in_a_cell_that_other_rows_fill_evenly` shows the miss, and is expected to fail.

## Cost

While a hold uses such a codebook, a survey of holds reads partition 0's dense rows two to four times at most. The first erasure after an upgrade waits for the move.

## What failed

- The k-means test first made every tenth row real, and passed without the fix: the eight rows of a mean lie at even steps, so they were all real or all blank.
- "A cell with under three rows" is no guide. Copies' cells had up to ten after growth, and many means have two.
- Looking only at a cell's own rows doubted 5 to 10 true means of 624, since the rows that made them had been filed elsewhere.
  Adding the nearest rows still ended two of three harmless holds on 0.1.0's real codebooks: a far row had made a centroid too. Such a row is now looked for by what the others leave unexplained.
  That does not find them all. On the first test's data, with 200 ordinary filings sealed, one run of four still ended a hold whose codebook copied none of them.
- "Has anything been sealed" first looked only at the table, which frees a deleted document once its tombstone is in a file.

A test of the fix found a false alarm in 3 of 20 clusters of 0.2.0 with no blank vector at all, but uneven lengths and edits (`erase_ends_harmless_020_hold.py`). A short first cell
is taken for a sign of blank rows. That is open. The fix stays, since the command lists such a hold and asks first, while the old bug kept a sealed vector and said nothing.
