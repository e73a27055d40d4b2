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
- A hold keeps its codebook. The erasure leaves the hold, erases all else, and does not report the shards as erased. `erase --wait` fails and lists the holds, so the operator chooses.
- 0.2.0's codebooks count only if they may have had blank rows. Those all go to the first cell and shorten it, so a codebook is cleared if that cell has over 0.85 of every other's length.
  For vectors of one length that is exact. Otherwise a copy could hide only as a lone row in the first cell, beside a few blank ones, and longer than the usual rows of every cell.

## Why the refusal is right

The claim is that no design can keep every harmless hold on an old codebook and also report success only when no sealed vector is left.

Take two filings, X and Y, and two vectors, c and d. The old trainer samples only the filing that has c, and makes a centroid of it. Later X is sealed, and Y is edited to a third vector. Merges drop both old rows, and then a hold is placed.

| History | X had | Y had | The centroid c is |
| --- | --- | --- | --- |
| 1 | c | d | sealed content |
| 2 | d | c | an earlier vector of a public filing |

Both histories end with the same rows, tombstones and codebook. The log's hashes differ, but they can't be checked without the batches, which are gone. The hold is from before the upgrade, so no new record can help.
An erasure must therefore do the same in both, and it has four choices.

1. Keep the codebook and report success. That is false in history 1.
2. End the hold. In history 2 that destroys a citation's view for good, for no reason.
3. Change the centroid and keep the hold. A search measures cells against the mean and the spread of its scores for all centroids, so some held answers would change.
4. Keep the hold, erase all else, and say so. The operator, who may know more, can release it.

Only the last is wrong in neither history. So it is a [limit of erasure](../../docs/erasure.md#old-codebooks), and `no_trace` tests it as the right behaviour: the command fails, the hold repeats its hits, only the codebook has a trace, and none is left once the hold is released.

## Test

`no_centroid_is_a_copy_of_a_row_among_blank_ones` in the trainer's k-means, `lone_rows.rs` in the vector tests, and `a_hold_on_an_old_codebook_is_never_ended_for_it…` in the store's.
The cluster test `no_trace` starts from a codebook in which 0.1.0 copied sealed vectors.

## Cost

While such a hold is kept, `erase --wait` fails, even if the codebook is harmless. The first erasure after an upgrade waits for the move. The protocol has one more reply.

## What failed

The first fix inferred the answer, and ended a hold unless the unsealed rows accounted for every centroid: a mean of its cell's rows had to lie far nearer to it than single rows did, or it had to be a weighted sum of a few neighbours.
It erred both ways. It missed a copy whose cell had since filled evenly. It ended harmless holds in one of four runs on 0.1.0's codebooks, and a test of the fix found the same in 3 of 20 clusters of 0.2.0 with uneven lengths and edits.

- "A cell with under three rows" is no guide. Copies' cells had up to ten after growth, and many means have two.
- Looking only at a cell's own rows doubted 5 to 10 true means of 624, since the rows that made them had been filed elsewhere.
- The k-means test first made every tenth row real, and passed without the fix: the eight rows of a mean lie at even steps, so they were all real or all blank.
- "Has anything been sealed" first looked only at the table, which frees a deleted document once its tombstone is in a file.

## A partition with no seal of its own

An independent test of that fix found a shard of partition 1 `erased` while its codebook had a vector that partition 0 had sealed. With partition 0 down, `erase --status --wait` exited 0.
Each store asked only whether it had a seal itself. All but partition 0 now assume one, so a cluster of several partitions is in doubt even with nothing sealed.
The test is `a_partition_with_no_seal_owns_up_to_an_old_codebook_that_anothers_rows_trained`.
