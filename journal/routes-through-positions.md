# Phrases and connectors: allow for marks where they lie

## The problem

On 400,000 texts of 3,000 words, terms and connectors took about 20 ms of CPU, with a p99 of over 200. The aim was half, and a p99 under 100 ms. The guess had been to test positions best first, in bounded
blocks. The search already did that. Counters around each step showed something else, on 200,000 such texts:

| For a mean search of connectors | Before | With routes alone |
| --- | --- | --- |
| Rows tested | 3,467 | 3,467 |
| Rows that passed the sieve | 2,020 | 124 |
| Rows that matched | 124 | 124 |
| Exact tests | 1,982 | 58 |
| Time in tests, ms | 10.0 | 3.4 |

A broken word or a footnote anywhere in a row took it past the sieve, and over half of the whole opinions have one. The sieve also judged each connector of a chain apart from the others.
[Routes](../docs/internals/conditions.md#positions) mend both. No stored format changed, so writes cost what they did.

## Results

Whole opinions: thread CPU in ms in the partition benchmark, under writes, with 12 searchers on a quiet machine of 32 AMD cores. "After" is a6b85bbe, and "before" is that with the earlier `bound/`. They ran in turn, on a seed that nothing was tuned on, and the
digests of both stages at rest were equal. The quicker build made more searches and so merged more: it ended with 16 or 17 segments against 23. Plain words, whose code is the same in both, were 0 to 14% cheaper.

| 400,000 texts, all stages | Before | After |
| --- | --- | --- |
| Connectors | 21.4, 16.9, 19.4 | 9.7, 9.3, 9.8 |
| Their p99 | 249, 186, 211 | 72, 72, 75 |
| Phrases | 5.2, 4.3, 4.8 | 3.7, 3.5, 3.8 |
| Citations | 4.1, 3.5, 3.9 | 2.8, 2.7, 2.9 |
| Passages | 6.8, 5.3, 6.2 | 2.5, 2.2, 2.5 |
| The whole mix | 6.0, 4.8, 5.5 | 3.6, 3.4, 3.6 |

So connectors meet the aim, and the mix takes 0.65 of what it did from this work alone.

Short filings gain little. The same two builds ran side by side under writes on 4 million, three times, on an overloaded machine. The keyword stage of connectors took 0.88, 0.90 and 0.85 of its time. Phrases, citations and
passages stayed within 4%. A run of 8 million on the quiet machine failed, because loading outlasted its time.

## What each change gained

Two processes of one build differed by up to 25% on the busy machine. So most of these come from one build that switches the change on for every other search, run twice with the halves swapped. That repeats within about 3%. They cover both stages, at rest.

| Change | Long texts | Short texts |
| --- | --- | --- |
| Routes, by timers in separate runs | Tests of connectors 10.0 to 3.4 ms | 0.57 to 0.40 ms |
| Loading positions with fewer passes, and fetching a copy's last line too; side by side | Keyword stage 12-16% | None |
| A rough step before a phrase's first | Phrases 11% | Phrases 2% dearer |
| Scoring crowded candidates by columns | Connectors 13% | None |
| Testing all of up to 800 matches among long texts too, not 200 | 8% for 400, and 3% more for 800 | |
| Batches of a million words, not a quarter | 4% | |
| Being sure of rows whose broken words take no part | 5% | 1% |
| Reading only where a filter may pass a row | | Filtered searches 7% |
| Applying the filter later | | Filtered searches 2.5% |
| Sweeping less eagerly | | Unfiltered connectors 5%; short roots unchanged |

## What failed

- **The first routes lost matches.** A step measures to the nearest partner, on the argument that no further one can be closer. That is false when a page header stands between a broken word's halves and has one of the
  query's words. A comparison with the last release found it, in 0.3% of the queries on littered opinions. The random texts of `phrases_and_chains_match_printed_pages_as_their_texts_do` had no headers, and now have.
- **The rough step was at first a full step with a wide reach.** That made `"claims and claims"` a fifth dearer than before, and the commonest phrases a third dearer in long texts. It is now a plain loop for rows with few positions, and a last step
  reads no marks once it has a partner. With those two, such phrases cost no more than before. They came after the results above.
- Testing all of up to 1,600 matches, estimating a step's looseness by a product, always seeking in sparse lists, and other thresholds between bits and lists each gained nothing.
- Fetching lengths ahead in scoring gained under 1%.
- Two benchmarks that shared hard links each took the other for a foreign writer, so one verified all that it read.

## The roofline, and what is left

For connectors in 4 million short rows, just after the routes, in µs. The least is estimated from 10 GB/s for streams, and 15 ns for a line among a batch of scattered ones.

| Work | Least | Measured |
| --- | --- | --- |
| Opening 270 lists and 7,000 strays | 40 | 130 |
| Narrowing: 280,000 postings in blocks and three bitmaps | 190 | 360 |
| Scoring or sweeping 7,000 candidates | 150 | 360 |
| Positions: 1,800 postings at five lines each | 135 | 400 |

No function has over a tenth of the profile. Noting reads for the damage guard takes 2% in short texts and 5% in long ones.

None of these was built:

- **Forward rows.** Their prototype made connectors 2.2 times cheaper on this processor, together with other changes. Alone they would replace about 17 lines for each tested row with five. By estimate that is a sixth of these searches, for 220 bytes a row and a
  translation of every word in every merge. Long rows would still need today's layout.
- **Stored unions of roots** would spare opening and part of narrowing, but scores and positions need each word's own list.
- **Lists of pairs** remain the only way to make quotations of the commonest words cheap. Routes took them from 54 to 36 ms in short texts, and from 550 to 80 in long ones.
