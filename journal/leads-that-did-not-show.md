# Leads that did not show

An independent test tried these on bc889fd, on a machine whose noise was about 30%.

## Does capacity stay down after an overload?
[One long run](legal-searches-on-64-cores.md) had suggested so. Two partitions of two replicas, with 300,000 documents on 4 cores, were offered four times their capacity for 12 minutes,
beside 3,000 edits a second into each index. A search cost 3.1-4.1 ms before, 4.6 during, and 3.0-4.1 from 30 s afterwards. In seven alternating runs against a fresh cluster, the median ratio was 1.08.
The edited partition's files grew from 315 MB to 780, and were back in 75 s.

That rules out a halving at this size, and not a loss of a tenth. All the edits fell on one partition, and nothing was paged from disk, as it was in the first run.

## Can damaged bytes give a wrong answer?
One of two replicas was damaged 1,356 times under searches and edits: flipped bits, overwritten and swapped blocks, truncation and deleted files. All 251,164 answers at a held commit matched
those from before, as did 25,200 reads with a model. The shard crashed 39 times, 30 of them after a truncation, and a plain restart mended each. One restart [was refused](bugs/missing-membership-not-mended.md).
Errors of the device, and files larger than memory, were not tried.

## Do huge facets hold a shard's threads?
Sixteen facets of unique values took 5 s over 100,000 documents and 26 s over 450,000, on 2 cores. `timeout_ms` was met to within 60 ms, and the threads were idle a second after a timeout or a disconnect.
Beside eight such searches, all others were answered. Beside 16 to 32, about 2% got 429.
