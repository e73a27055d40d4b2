# Intersect before the top k

## The problem

A hit must be in all three pinned views, and sealed in none. The three indexes are written apart, so the best matches in one are
often not yet in another. Fresh filings arrive in batches on one subject, and dockets are sealed whole, so the ineligible rows
gather at the top of just the searches that want them.

Engines that choose the top k and filter afterwards return short or empty lists in that case
([pgvector 244](https://github.com/pgvector/pgvector/issues/244)). Lucene's late-interaction rescorer goes the other way, and
scores a document that has no token vectors as zero.

## The options

1. **A service for each index, intersected at the gateway.** Each stage must fetch more than it needs and try again when that is too
   few. If the best 1,000 are ineligible, doubling from 100 takes five rounds; for 100,000 it takes eleven, and moves them all over
   the network. We did not build it: it is at its worst exactly when an index lags.
2. **A bitmap of eligible rows for each view.** A view is six commit numbers, and there are about a hundred new ones a second. Each
   would need bitmaps in two stages' row orders, to serve a few hundred tests a search.
3. **All three indexes on each shard, with one table of documents.** A row is tested only when it beats the threshold, and only a
   row that passes may raise it.

We built the third. A test reads the row's ordinal and then one table entry, in batches with both misses prefetched. In a profile
of searches on 2.5 million documents under writes, the tests and the heap took about 7% of the time.

`cargo bench -p tidemark-store --bench skew`, with 100,000 eligible documents, both gathering stages, and medians of 21 on a busy
machine. The dense index has no codebook there, so it scans every row.

| Best rows that are ineligible | Candidates returned, of 100 | Time |
| --- | --- | --- |
| None | 100 | 1.3 ms |
| 1,000 | 100 | 0.8 ms |
| 100,000 | 100 | 15 ms |

So an ineligible row costs about 70 ns in each stage. The same pass yields `left_out`. The weak case is an index that has almost
nothing, as in a very uneven load: no threshold forms, and one pass would visit every match. Stopping early would make
`left_out` wrong, and a list of the eligible rows alone would not give it. So such a search takes two passes
([`scarce.rs`](../crates/index/store/src/view/scarce.rs)): one over a list of the rare documents, and one whose threshold comes from those left out.
At a million documents, a gather then takes 1.2-1.7 ms instead of 237 if the token index has 10 of them, and 3 ms instead of 15 if it has 10,000.

## Saying what is missing

`missing_since` must be in every answer, for any view, whatever the query. A pass over the table reads 320 MB. A set of the documents
missing now is wrong for older views, and for seals that run ahead of applies. Counters for each commit cannot serve three commit
numbers that move apart.

The store keeps leads in time order instead, each either open or closed by one named event. A view reads only those that its own
commits leave unclosed, and checks each against the table. So a lead too many costs only time.

| Documents missing | `missing_since`, newest view | From before 100,000 arrived | A page of 1,000 from `/missing` |
| --- | --- | --- | --- |
| 10,000 | 0.7 µs | 150 µs | 0.25 ms |
| 500,000 | 0.6 µs | 150 µs | 0.27 ms |
| 2,500,000 | 1.1 µs | 290 µs | 0.44 ms |

Under steady writes it took 22 to 47 µs a search, as each view read the last second's closed leads from cold memory. Searches at one
view now share the answer, which brought the mean to 2 µs.

## What went wrong

- "Since" was first going to be the start of another index's unbroken hold on the document. Then a filing from last year, sealed in
  one index and put again in another, would be an orphan at once, and staleness would be understated. When the first put is sealed,
  the time of the held put counts instead.
- The argument for the leads assumed that a document's puts have different times. Commits can share a millisecond, and then one lead
  stood for two arrivals and was closed for both. The random histories found it at their 51st seed. A test now tries all 3,375 views
  of each of many short histories of one document.
- A phrase binds the dense candidates too, and was planned like a filter that passes every row with its words. Few of those have the
  phrase, so no threshold formed and the dense stage tested nearly every row. A sample now estimates the true matches, and rare ones are
  listed from the keyword side. On 2.5 million documents, in one run each, p99 fell from 1,188 to 57 ms for phrases and from 379 to 68 ms
  for proximity.
