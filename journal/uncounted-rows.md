# Take hidden rows out of the statistics by segment

## Problem
Scores gave the words of withheld and walled filings, since BM25's statistics counted every row. The statistics must leave those out, and still depend only on the commit and the wall, so that replicas and holds give the same bits.

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Round or hide the scores | The order of hits tells as much |
| A second tally of withheld rows, fed as commits are applied | One look-up a word. But it can't serve walls, which are many and unknown to the writer, so there would be two mechanisms. Every doubt and release would also read its text again |
| Leave a filing out at every commit once it is hidden | A hold's scores would change, against promise 8, and replicas would differ while a doubt is on its way |
| Count the hidden rows' share of each segment from its postings, and subtract it from the tally | Chosen |

## How it works
For each segment, wall and commit, a bitmap has the hidden rows that the commit holds. A word's count in it is remembered for as long as the bitmap stays the same, and its total length is worked out from the last bitmap's differences.
A segment's withheld rows are found by one pass, and then kept up from a log of the documents that each commit doubts or releases. A store that has never had a doubt pays one test for a search with no wall.

## Cost
The store's benchmark `partition --walls` was changed for this to run the same searches at levels 7 and 8 in turn, with a commit of ten deletes before every 25. It had 500,000 synthetic documents, and ran twice on a busy machine. Each cell has a shard's CPU for a whole search, in µs, at level 7 and then 8.

| Hidden | First run | Second run | More |
| --- | --- | --- | --- |
| Nothing | 631, 631 | 480, 476 | None that shows |
| A wall, 1% | 644, 871 | 524, 724 | 35-38% |
| A wall, 50% | 1,168, 1,433 | 954, 1,208 | 23-27% |
| A wall, 99% | 1,012, 1,225 | 950, 1,157 | 21-22% |
| 100 withheld filings | 634, 657 | 603, 636 | 4-6% |
| 1% withheld | 664, 876 | 558, 756 | 32-35% |

So it takes 200 to 270 µs whatever the share, once a segment has more hidden rows than are sought one by one. That is a pass over each word's postings, unless its count is remembered.
Withheld filings cost every caller that much, until the change below.

## Counts that outlive a commit

Under writes nearly every commit ends a hidden row in every large segment, and that threw the segment's counts away. So a search passed over the postings of all its terms, which grows with the store.

| Option | Verdict |
| --- | --- |
| A second tally | Not built. It serves no wall, and has no counts for rare roots |
| Keep each count with the commit that it is for, and probe the postings for the rows that have changed since | Not built. By arithmetic it costs 50 µs a search with 1% hidden, and more than counting with half |
| **Copy the remembered counts to the next bitmap, and correct them from the texts of the rows that differ** | Chosen. It serves withheld rows and walls alike |

A segment remembers a term for every 64 rows, and 3,584 at most. Texts are read only while searches have earned it, by what their terms cost to count. So a wall that is seldom used starts afresh, as before.

One thread applied 1,200 writes an index and then made 80 searches' first rounds, in turn, on 2 million real documents of a seed that nothing was tuned on. Old and new ran side by side, three times, on a busy Zen 5. All their statistics were equal.
[The harness](lock-step.patch) is a mode of the store's benchmark. With nothing hidden, the round takes 10 to 25 µs.

| Hidden | Mean µs of the first round, before | After | p99 in ms, before; after |
| --- | --- | --- | --- |
| 1% withheld | 321, 343, 358 | 86, 82, 93 | |
| A wall, 1% | 458, 490, 461 | 180, 165, 139 | 2.9; 1.0 |
| A wall, 50% | 413, 443, 413 | 216, 201, 172 | 3.2; 3.8 |
| A wall, 99% | 340, 370, 342 | 221, 207, 175 | 2.7; 6.2 |

The walls' runs were half as long, so they had less time to learn. **The first search of a commit reads the texts, so a wall that hides most of the store has a worse p99.**
A wall also takes up to 118 kB more for each of three commits in a large segment, where it took 64.

What failed on the way, at one million documents with 1% withheld, from 198 µs:

| Trial | µs | Why |
| --- | --- | --- |
| A term for every 256 rows, and the cheapest make way | 193 | Each root was priced as the commonest word, and roots crowded out the words |
| Four times as many, which make way by cost and use, and look-ups that overlap | 91 | |
| Roots priced by their frequency | 66 | |
| Unpacking and splitting each text, behind a wall that hides 99% | 289, from 222 | Reading the words' codes took it to 152 |

**What stands in the way** is the terms that no segment remembers, each a look-up and a short pass in every segment, and a cache miss for each remembered one.
`a_subset_whose_rows_come_and_go_stays_exact_and_seldom_counts_a_term_again` counts the passes, and was seen to fail without the change.
