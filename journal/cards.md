# Cards, and exact dense searches among few matches

**Problem.** Over two fifths of the real-text searches bind the dense stage to a phrase, connectors, a citation or a case. Most have under 2,000 matches in a
partition, yet went through cells: they ranked all 16,384 centroids once the gateway's hint ran out, gave each match its cells' levels, and tested positions
round by round against a threshold that rose slowly.

## Choosing the exact search

Scoring every match changes the answer, so the choice must be the same on every replica. [Filtered dense search](filtered-dense-search.md) had rejected it for that reason.

| Rule | Verdict |
| --- | --- |
| Every search with required words is exact | Linear in the candidates: 10 ms at 300,000, where cells take 2-5 |
| By the number of candidates | It counts dead rows, and depends on how far each segment was narrowed |
| By the exact number of live matches | Needs the positions of every candidate |
| By the rarest word's frequency | Says nothing of filters, and little of two common words that seldom meet |
| **By the matches in a fixed sample of keys** | A count of at most 64, which needs a few tests and no layout |
