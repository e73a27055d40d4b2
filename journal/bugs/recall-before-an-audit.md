# Recall was low until a new codebook's first audit

## Found by

An independent test of search, which saw 0.92 to 0.95 for sparse vectors under a filter, and for uneven lengths just after training. A review found that one of the trainer's targets was 0.935.

## How it showed

With 100,000 sparse vectors of 128 dimensions and a filter that passes one in 50, recall was 0.89 to 0.93 from the move until the audit. Uneven lengths did not show it again, nor did sparse vectors after an audit, in some 30 tries
with 32 to 256 dimensions and up to 450,000 rows.

## Cause

A first codebook's tolerance was a guess, 0.04, and these data need 0.006. Audits tried filters of one in 8 and one in 64, and recall is lowest at a share that depends on the data.
The target for a document less its centroid had been lowered for speed.

## Fix

A first codebook has every cell probed until it is audited, and a later one has half of the last tolerance. Audits try one in 4, 16 and 64. No target is under 0.96.

## Test

`recall_holds_for_sparse_vectors_under_a_filter_before_the_first_audit` had 0.93 without the fix. `every_kind_of_query_aims_clear_above_the_promise` guards the targets.

## Cost

Searches read every sketch until the first move and audit have ended, which took 3 to 6 times as long as an audited search at 120,000 rows. They probe more cells during later moves.
When the target was lowered, that saved real queries of 64 dimensions a quarter of their rows, and this is lost again.

## What failed

No made-up data brought real searches of the lowered kind under 0.95. The lowest of 26 shapes was 0.958.
