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

The limits come from where the two ways cross. These are µs for the dense stage at rest, on 4 million real documents of 64 dimensions and 1.5 million of 384.
The rows for words are of searches in which at least a quarter of the candidates match.

| Candidates, from | Courts: cells | Exact | Words: cells | Exact | At 384, courts: cells | Exact | Words: cells | Exact |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | | | 263 | 48 | 1,051 | 493 | 172 | 75 |
| 4,000 | 1,749 | 491 | 2,054 | 643 | 1,592 | 1,233 | 2,334 | 1,366 |
| 8,000 | 1,164 | 846 | 2,663 | 949 | 1,862 | 2,196 | 3,985 | 2,781 |
| 16,000 | 701 | 1,387 | 4,059 | 1,456 | 1,157 | 4,793 | 3,987 | 4,608 |
| 65,000 | 743 | 4,071 | 9,553 | 3,698 | 1,970 | 16,544 | 15,520 | 13,954 |
| 260,000 | 912 | 10,290 | 2,014 (one search) | 9,913 | 2,380 | 41,711 | | |

One limit for both kinds, our first guess, made searches by court a third dearer or cost connectors a third of their gain. The lower limit for common words is by
arithmetic: a phrase with 3 million candidates and 30,000 matches would take about 75 ms exactly. We did not time such a phrase.

## The card

The prototype's card had six bits a dimension and an estimate with a margin, so cards were part of the rule. Ours has seven bits and a proven bound, so a search without cards gives the same bits.
That is what makes old views, a store that has just opened and wide vectors simple. Unpacking gives the coarse plane with one bit clear, so the existing kernels score it on every processor.
The card has no fields: the list of candidates has applied the filter already.

Wider vectors have no cards. A bound that is tight enough needs nearly the whole coarse plane, so cards would add 400 to 1,000 bytes a document. They get the exact search through links.

## Results

The partition benchmark with `--opinions FOLDER --documents 4000000 --max-tokens 6 --seconds 45 --settle 10 --searchers 2`, and four blank token documents. Four settings of one build ran side by side on
one codebook, three times, on a busy AMD Zen 5 virtual machine. The searches are drawn at random, and are not those that set the limits. Each figure is a run's mean in µs of thread CPU.
The processes of one run differed by up to a fifth from their placing alone.

| Dense stage | Before | Blank tokens in a set | And exact, by links | And exact, by cards |
| --- | --- | --- | --- | --- |
| Citations | 350, 514, 535 | 407, 418, 250 | 271, 214, 508 | 95, 104, 115 |
| Connectors | 1,677, 2,137, 2,596 | 1,740, 1,931, 1,903 | 2,015, 1,581, 3,308 | 630, 691, 764 |
| Phrases | 857, 1,011, 1,094 | 847, 1,030, 815 | 808, 670, 1,243 | 225, 267, 328 |
| A case | 1,424, 1,812, 1,969 | 1,564, 1,529, 1,099 | 957, 777, 1,720 | 403, 400, 589 |
| Courts | 1,641, 1,766, 1,938 | 1,492, 1,510, 1,609 | 1,468, 1,447, 1,850 | 1,468, 1,571, 1,733 |
| No filter | 1,479, 1,552, 1,582 | 1,305, 1,361, 1,310 | 1,257, 1,276, 1,329 | 1,255, 1,307, 1,338 |
| **All** | 1,379, 1,546, 1,688 | 1,296, 1,380, 1,317 | 1,277, 1,187, 1,717 | 928, 986, 1,064 |
| The keyword stage, plain words | 1,163, 1,259, 1,323 | 1,065, 1,113, 1,114 | | |
| Applying a dense put | 4.59, 4.65, 4.73 | 4.49, 4.68, 4.78 | 4.49, 4.69, 4.58 | 4.76, 4.78, 4.85 |

The exact rule alone gains little, since writes and merges keep breaking links. Cards add about 0.2 µs to a put, 64 bytes to a document, and 0.3 s to the warming of 4 million.
At rest, the digests of the answers were the same with and without cards, and with and without the set of blank tokens.

At 384 dimensions and 1.5 million documents, under writes:

| Dense stage | Cells | Exact, by links |
| --- | --- | --- |
| Citations | 127, 144, 158 | 84, 79, 61 |
| Connectors | 754, 839, 906 | 611, 563, 507 |
| Phrases | 313, 357, 397 | 214, 187, 168 |
| A case | 705, 777, 840 | 327, 290, 222 |
| No filter, which is unchanged and shows the noise | 2,686, 2,910, 2,972 | 2,734, 2,692, 2,538 |

**The cost elsewhere.** Searches that still follow links find fewer of them in place. Courts with 10,000 to 30,000 matches showed it: that kind's p99 rose from 4.6-5.0 ms to 7.1-9.9.
The choice of a way to list rows now counts a link at three times its old cost. In three runs at rest, that took the mean for courts from 914-986 µs to 826-866, and the p99 from 3.8-4.5 ms to 2.5-3.0.
It was not timed under writes.

## The roofline, and what failed

A candidate takes two scattered lines, its keyword row's life and its card: about 30 ns, of which the card has 22. We had expected 9 ns a line. The time goes on waiting at the two prefetches, which is
three fifths of such a search. Only reading fewer lines would help much. Cards in the keyword rows' order would save the first line, but every merge would have to move them.

| Idea | Result |
| --- | --- |
| Asking for cards 12 or 96 rows early, and not 32 | Within the noise |
| Asking for lives and cards in bursts of 128 | Connectors 5% and phrases 3-4% cheaper, with the same digests. Kept |
| Loading a batch's lines in place of prefetching them | Connectors 10% dearer |
| Asking for a second line of a segment's locator, or loading both | The token stage within the noise |

Outside the two gathering kernels the profile is now flat. Of a search in the store, these searches take 5%, fetch and snippets 4%, the token stage 3%, and the notes for finding damage 2.3%.
