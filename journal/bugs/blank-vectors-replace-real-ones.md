# `--blank-vectors` replaced real vectors with zeros

## Found by
An independent test of the clients.

## How it showed
Vectors and text came in two files, and one filing had no vectors. Run again with the option that it advised, import turned the
other 99 filings' vectors into zeros, in 3 runs of 3.

## Cause
Whether a filing lacks vectors was judged by its row alone, and the zeros won as the later put of the revision.

## Fix
Just before a batch is sent, each vector index is asked what it holds. Zeros are left out where it, or the batch, has real vectors
that are not about to be sealed. Batches that share an id already wait for one another, so that covers earlier files of the input.
The zeros that are left go with `only_if_newer`, so they also lose to real vectors that arrive between the read and the put.

## Test
`imports::blank_vectors_replace_no_real_ones_but_those_that_are_redacted` and
`blank_vectors_replace_no_real_ones_that_arrived_after_the_last_look`.

## Cost
Each batch with zeros takes an empty write and some reads in both vector indexes, and the key needs the role `search`.

## What failed
Remembering which ids have vectors in the input was considered. It misses vectors from an earlier import, and its memory grows
with the input.
