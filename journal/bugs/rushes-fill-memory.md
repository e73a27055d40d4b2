# One key's listings of holds, or its large searches, filled the nodes' memory

## Found by
An independent test of rushes.

## How it showed
200 clients that listed 9,800 holds took the log nodes from 200 MB to over 1.5 GB, and deletes took up to 7 s.
1,903 searches with large filters took a gateway to 3 GB while a replica was paused.

## Cause
Listings had no bound. Waiting searches were bounded in number only: a body stopped counting once it was parsed.

## Fix
A gateway makes two listings at a time. A search or read counts at its body's size until it is answered, up to 512 MiB in all.
The same rushes now leave the log nodes under 280 MB, with deletes under 0.1 s, and the gateway under 1 GB.

## Test
`a_rush_of_listings_of_holds…` and `large_searches_that_have_to_wait…` in the cluster tests.

## Cost
In such a rush, 15% of the listings got 429.

## What failed
The limit on a query's text made the first script pass, while filters still had the bug. Keeping the body's own charge would
have let waiting searches crowd out admins' calls, which share that budget.

## Searches that wait for their receipts

An independent test of the limits sent 600 searches at once for a receipt of 12 MB each, and stopped the gateway at 6 GB. A page's turn ended with its fetch, and the room for answers was
taken only after the receipt was made, which is slower. Answers in between are now bounded at 128 MiB, past which they get 429. Holding the page's turn for the whole search was rejected: four
searches that wait for a session would have stopped every receipt. The test is `a_rush_for_large_receipts_does_not_fill_the_gateway`.

## Long pages and a shard's threads

In `a_rush_for_long_pages…`, at most ten pages of 8 MB are fetched at once, yet the shard's peak came near 800 MB. Most of it is memory that the allocator keeps for threads, in huge pages:
about 5 MB for each of 76 busy threads in one sampled run. With huge pages off, a run peaked at 302 MB, against 550 beside it.

A gateway now fetches 32 hits, and then about 1 MiB at a time. A page of over 32 small hits so takes one more round. On a very busy machine of 28 cores, with the gateway and shard unoptimised, eight runs of each
peaked at 632-742 MB before and 465-690 after. **That is no bound.** Each parked search has a thread, and up to 256 may be parked.

## Extreme content

The same test took a shard to 2.5 GB with one legal batch of 61 MiB that had 6 million field names, and to 1.8 GB with as many distinct words. A commit was built whole, at 30-40 bytes
for each byte of such content, and fields did not count towards the size of a commit or a step.

Fields now count, and over 16 MiB is built in parts that are then merged, which gives the same bytes. A merge reads its inputs' fields in turn, without listing them all.

| One batch of about 55 MB | Peak before | After |
|-|-|-|
| 9 million distinct words | 1.6 GB | 1.1 GB, much of it the table of words, which sizing.md now counts |
| Lists of empty strings | 1.2 GB | 0.5 GB |
| 4.5 million field names | 1.7 GB | 1.5 GB |

Parts were not enough for names, since each costs memory in every segment that has it. So a batch may now have 100,000 different ones. A commit over 16 MiB pays for one more merge.
Many such batches together are not bounded: a shard's memory grows with its distinct words and names.

The tests are `a_segment_is_the_same_whether_it_is_built_whole_or_in_parts` and a row of `each_limit_takes_its_value_and_refuses_more`.
[Long values](long-values-fill-memory.md) had another cause.
