# Vectors that were longer than the rest were missed

## Found by

An independent test of search. A later test of the clients found the same with long vectors that were there from the start.

## How it showed

600 vectors of length 4 joined 500,000 of length 1, and recall fell to 0.55 for over 100 s. With one vector in 100 three times as long from the start, it was as low as 0.75 after training.

## Cause

Scores are dot products, but cells, strays and the signs of drift all went by direction. A long row lay in a cell whose level supposed the usual length, and searches stopped before it.

## Fix

Under codebooks of version 4, a row is a stray if it is a quarter longer than the middle row at training and longer than 96% of them. It never settles, so the settler does not count it. When
a tenth of the rows are that long, the trainer trains again. Earlier codebooks keep their rules, so old commits answer as before, and the trainer replaces them at once.

## Test

`longer_vectors_are_found_from_their_first_commit_however_many_come` in the vector tests had a recall of 0.63 without the rule. A second test has long vectors from the start; it passes without the rule too, and guards the choice of the limit.

## Cost

A version of the codebook, and one training and move after the upgrade. Where lengths vary much, every search scans up to 4% of the rows as strays. A flood of longer vectors is scanned whole until the next audit.

## What failed

The limit was first a tenth above the middle length. On vectors with a large common offset, recall with every cell probed then fell just under the 0.995 that a test requires, presumably because a stray's sketch has no centre to
be taken from. Another test failed because its later rows were 30% longer by accident; they now have the same length.
