# A filing with blank token vectors was scored zero and buried

## Found by

A review of the known limits, confirmed by an independent test.

## How it showed

A filing imported with `--blank-vectors` was the best keyword match of 31, and came last in a search with `tokens`. `left_out` was 0.

## Cause

Import sends one vector of zeros, and the store took it for a real one.

## Fix

For a search with `tokens`, the token index counts as lacking a filing whose vectors are all zeros. That is judged with the rest of eligibility, before a row
can take a place, so the lists stay full and `left_out` counts it. It is not missing, so staleness and other searches are as before. The gateway's recount of `left_out`
on later pages used to drop the query's tokens, and now keeps them.

Each token segment lists its blank rows. For a file of version 1, opening finds them. If nearly all rows are blank, a search takes the two passes that it
takes while the token index is nearly empty.

## Test

`left_out.rs` in the store's tests checks the candidates, `left_out` and the gaps with 3 and with 298 blank filings of 300, and the random histories now put blank vectors. Both failed before the fix.

## Cost

While any token row is blank, a search with `tokens` looks up one more row for each contender. A later page whose seals have moved reranks twice.

## What failed

Dropping such candidates at the rerank was rejected on paper: the lists would be short, and a crowd of blank filings would push out every real one.

The fix landed before the cluster tests had run, and broke two. The recorded holds of earlier versions have a few token vectors of zeros by chance, so their searches with `tokens` now
leave one or two more out. A test of redaction searched its blank filing with `tokens`.
