# Growing to 400 million documents

## The questions

The firm has 400 million filings. The largest corpus so far had 80 million, for 100 searches a second, and the largest split moved 60,000 filings.
One machine can't hold more than a tenth of the 500 GB, so these need many:

1. How long does it take to split partitions of 10 million documents, and what do searches and writes feel meanwhile?
2. Does a hold give the same bits across such a split, with nodes killed during it?
3. Does one copy of 400 million answer 1,000 searches a second under 30,000 writes a second an index, with p99 under 200 ms and recall of 0.95?
   Each search then waits for the slowest of 32 machines, and has no second replica to turn to.

The smallest cluster that answers them has 32 shards of 8 cores and 32 GB, and eight more during the last split.
