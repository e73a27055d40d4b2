# Reranking while gathering, or in a round of its own

## The problem

Token scores are needed for the cluster-wide candidates, at most 200 by default. A partition doesn't know which of its
own those are. It can score all that it puts forward, about 340 over four partitions, or wait to be told.

## Measured

Commit `a8e551e` has both, chosen by `TIDEMARK_RERANK_APART`. They took turns on one 8-core machine:

    PARTITIONS=4 benchmarks/one-machine.sh 500000 750 1000 20 --checks 10 --pagers 0

| | While gathering | A round of its own |
| --- | --- | --- |
| Median, ms | 33.3, 26.6, 25.0 | 35.3, 35.6, 35.3 |
| p99, ms | 82, 45, 44 | 66, 67, 64 |
| Token stage, µs | 257, 245, 236 | 360, 370, 353 |
| All CPU per search, µs | 4,459, 4,169, 4,057 | 4,491, 4,571, 4,666 |

Both matched brute force.

## Decision

Rerank while gathering. We expected the separate round to save CPU in the stage and lose it in calls. It lost in the
stage too, although it scores fewer documents, probably because each must be looked up again by key, with cold caches.
With many more token vectors a document, or many more partitions, the balance may turn; that was not measured.
