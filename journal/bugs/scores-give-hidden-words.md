# Scores gave the words of a withheld or walled filing

## Found by
A tester, a model, on e40569fe.

## How it showed
An analyst compared one score for each word at the commits before and after a hidden filing arrived, and so got its set of words. Nine searches under the legal ranking picked its name from 100.

## Cause
BM25's statistics counted every row that a commit holds, and the legal ranking weighs words by them.

## Fix
From level 8 on, each shard takes out the rows that are withheld at the pinned commit, and those behind the caller's wall. [The decision](../uncounted-rows.md) has the design.

## Test
The twins in `walls::twin`, which compare every bit of every score with a cluster that never had the filings. The store's random histories check the statistics against their model, with and without walls.

## Cost
See the decision. A filing still counts at the commits from before it was hidden, since a hold's scores must not change.
