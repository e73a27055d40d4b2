# Sealed vectors stayed on disk as centroids

## Found by

An independent test of the operator's tools.

## How it showed

With 2,000 real and 18,000 blank vectors, 26 of 200 sealed vectors were still in the codebook after `erase --wait`. So were 15 of 200 in a codebook that 0.1.0 had trained and a hold kept.

## Cause

A centroid of too few rows is replaced by the mean of eight. Blank rows counted among both, so that mean was often one real vector. 0.1.0 did not replace such centroids at all. An erasure does not look at codebooks.

## Fix

Blank rows no longer count. The upgrade trains a new codebook, so an old one goes once no hold uses it.

**Still open:** a hold keeps its codebook, and one that an earlier version trained may have such copies. Changing a centroid would change the hold's answers. Ending every such hold would end
many that leak nothing, and once a sealed row has been merged away nothing says which centroid was its copy. An erasure could instead list the holds whose codebook has a centroid with under three
rows that equals no unsealed row. That has not been tried. Nor does an erasure wait for the move to the new codebook.

## Test

`no_centroid_is_a_copy_of_a_row_among_blank_ones` in the trainer's k-means, which failed before the fix. `a_sealed_vector_that_is_a_centroid_of_a_held_codebook_is_erased` in the store's tests shows what is open, and is marked as expected to fail.

## Cost

None.

## What failed

The test first made every tenth row real, and passed without the fix: the eight rows of a mean lie at even steps, so they were all real or all blank.
