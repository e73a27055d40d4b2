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
