# Finding the keyword top k

## The problem

The keyword stage is the largest cost of a search, and it runs on every partition. It must be exact, under
statistics from outside the segment, with the same bits in any layout. A prototype measured 0.30 ms for a
2.5-million-document partition with a rarest-first executor, ten times less than tantivy. It had two gaps: its lead
had nearly gone by 23 words, and it added scores as 32-bit integers.

## Scores: ordered floats, not integers

Integer sums do not depend on order, which is why the prototype chose them. But the API promises a relative error
under 1e-4 for every score. A word in all of 400 million filings has an idf near 1e-9, and a long filing shrinks its
score further, while 1,024 rare words can add up to 2e4. With the precision needed, that is a range of about 1e22,
more than 64 bits hold.

A rarest-first executor already adds terms in one order, and the terms before the lead are absent from the row. So
we fix that order from the cluster-wide statistics and add f32s. The worst error is 1,024 roundings, 6.2e-5.
The idf comes from the `libm` crate, so that it does not depend on a machine's C library.

## Leads, then a sweep

Short lists lead, as in the prototype. In place of its dense leads and masks, all remaining lists are swept into one
byte a row, and only rows whose byte reaches the threshold are scored. Rows are sorted by length, so a window's
score follows from tf by a 16-entry table, and the bound is nearly exact.

The prototype was rebuilt for AVX2 and run on the same corpus and queries, sharing one core with ours (depth 30):

| | Mean, µs | p99, µs |
| --- | --- | --- |
| Prototype | 469 | 3,434 |
| Ours, before the last two gains below; three runs | 337-354 | 1,405-1,429 |

The prototype's own 0.30 ms was measured with less other load, so only that ratio carries over. On separate busy
cores an earlier version of ours took 386-512 µs against its 432-435: noise between cores was larger than most of
our gains. After that we compared variants only by running them together on one core, which repeats to about 1%.

Without AVX-512 the sweep is dearer: 489 µs with AVX2 and 754 µs portable, against 364 µs, in consecutive runs.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| Sweep whole zones from the start | 9,614 candidates for a 50-word query, as the first zone has no threshold | No |
| Windows that start at 512 rows and adapt | About 1,200 candidates | Yes |
| Leave unswept the lists worth 5%, 20%, 35% or 50% of the threshold | Flat from 20% to 35%; long queries prefer less | 25% |
| Lead almost never | 648 µs against 435 on 2-8 words | No |
| Probe every row of a 1% filter | 1,304 µs against 680 for sweeping and masking | Only below 1 row in 512 |
| Prefetch list heads and the next bitmap's words | 1-2% | Yes |
| Score a window's tfs first, then spread them (8bb4e58) | 5% slower | No |
| End a window's sweep, or a line's, once few rows are in reach | 1%, and nothing | No |
| Bitmaps from 1 row in 48, not 128 | 3% quicker, and 771 B a document instead of 844 | Yes |
| Take 512 rows through all bitmaps in registers | 10% on ordinary queries, 20% on common words | Yes |
| Files mapped in huge pages | 5-7% | Up to the file system |

A wrong guess cost time here. The profile put half of the sweep on a load, so we took it to be waiting on memory and
tried prefetching and fewer bytes. A small test of the loop alone showed 3.0 ns a word from the first-level cache and
3.4 ns from memory. On a shared core the cost was the 512-bit stores, and keeping sums in registers removed them.

The profile is now flat: no line takes more than 4%.

## Phrases and roots

A condition becomes a bitmap of the rows that have the right words, and the ordinary search runs under that filter.
Positions are read only for rows that reach the threshold. This needs a score that does not depend on positions, so
a phrase's words score as plain words. The worst case is a rare phrase of common words, which never raises the
threshold: the slowest of 1,000 phrases took 15-20 ms.

A root scores as one word. Scoring each expansion would need a cluster-wide list of expansions, and a cap on that
list would make answers partial or dependent on layout. A root's frequency, by contrast, adds up over partitions.
