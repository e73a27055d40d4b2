# A rate that lasts on 64 cores

## The questions

[At 3,500 searches a second](sharing-64-cores.md#thirty-minutes-at-3500-a-second), shards paged after a quarter of an hour. A busy machine with 125 GB cannot show what a kernel evicts on one of 32 GB.

1. What fills a shard's machine, and what is evicted? One copy answers that: two shards of 8 cores, one with a log node beside it, a gateway and a machine for the load.
2. What is the highest rate that counts for 30 minutes, and how soon is p99 back after a node is killed at that rate? That takes all 64 cores, and a machine for the load.
3. One shard's host began to take 41-48% of its CPU. Does the rate depend on that one machine? That takes a second set.
