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

## Test
`imports::blank_vectors_replace_no_real_ones_but_those_that_are_redacted`.

## Cost
Each batch with zeros takes an empty write and some reads in both vector indexes, and the key needs the role `search`. Real
vectors that another writer saves between the read and the put are still replaced.

## What failed
Remembering which ids have vectors in the input was considered. It misses vectors from an earlier import, and its memory grows
with the input.
