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
Withheld filings cost every caller that much. A second tally would end it for them, and is the next step if clusters keep thousands withheld.
