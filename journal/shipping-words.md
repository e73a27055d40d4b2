# Each replica indexes for itself

**Problem.** Every replica decompresses, splits, inverts and merges the same filings. Doing some of that once and sending the result
would save CPU and add bytes. On the test machines a megabyte costs about 3 ms of CPU at each end of a hop, so work is worth
shipping only if it saves a replica over 6 µs for each kilobyte.

| Option | Saves a replica, µs a put | Adds, bytes a put | Verdict |
| --- | --- | --- | --- |
| The gateway splits the text, and ships its words beside it | 2.5 | 608, on the way to the log as well | Built in `75079cc`, and removed |
| The gateway inverts each batch | About 3, since a replica must then merge the batches | Over 1,000 | Not built |
| One replica builds each step's segment for the others | 7 | About 1,000, or 6 µs | Not built: no gain, and replicas would wait for one another |
| One replica merges for the others | 1-4 for each merge | About 900 for each, or 5 µs | Not built |

The last three rows are arithmetic from the costs in [applying-writes.md](applying-writes.md). The first keeps replicas independent and
needs only a new version of a put's content.

**Measured** on one AMD EPYC virtual machine that other work shared: one partition of three replicas, 150,000 documents and 10,000
writes/s into each index for 25 s. Three alternating runs, with no wrong answer among those checked. Figures are µs for each keyword write,
over all copies.

| | Each replica splits | The gateway splits |
| --- | --- | --- |
| Applying | 56, 55, 52 | 48, 47, 41 |
| Gateway, for a write to all three indexes | 33, 34, 37 | 38, 38, 35 |
| Log nodes, the same | 52, 51, 53 | 52, 54, 54 |
| The extra bytes between real machines, by arithmetic: 486 B on 6 hops | | 17 |

Alone, encoding a put went from 5.0 to 6.6 µs and building its row from 7.0 to 4.5, and the put grew from 364 to 972 bytes.

Over loopback, shipping gains about 5 µs a write, near the noise. Between machines it would lose about 12, and the log's keyword batches would
be 2.7 times the size. More replicas do not turn that round: each saves 2.5 µs a put, and its hop costs 3.6. A network with a third of this cost might.
