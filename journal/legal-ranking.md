# The legal ranking

## The problem

Two known wrong answers had one cause: the only ranking was BM25 over the text.

- For `abortion privacy 410 U.S. 113`, a short filing with the two words beat a long one with the citation.
- `93 S. Ct. 705` missed Roe itself, and every filing that cites it as `410 U.S. 113`.

On 64,068 Supreme Court opinions, Miranda was 269th of 271 for its own citation.

## Where a field's words are indexed

| Option | For | Against |
| --- | --- | --- |
| Terms of their own in the keyword segment, made at each put | Stored, merged and paged like any word | Every put pays, on a cluster whose writes are the limit. It needs a new content format. A change of roles must put every row again through the log, and rows under a hold can never gain the terms |
| A filter on the field's exact value | Nothing new | `410 U. S. 113` is not `410 U.S. 113`, and the table of spellings is far too large to expand into values |
| **An index in memory over the field's dictionary** | The dictionary of distinct values and their rows is there already, for filters. No format changes, puts cost nothing, and any field can be searched at any commit | The first search of a segment builds it. A merge builds it ahead if its inputs had one |

The index only narrows the values. Each that is left is put to the query's own matcher, so a citation has the same spellings in a field as in a text.

## Where the roles are kept

A hold must repeat its answer after an admin changes a role, so the roles must follow from the pinned commit. The cluster map can't give that: a gateway with an
old map would answer a new commit by old roles. The keyword index's sequencer keeps them with the commit of each change, and barriers carry them. A pin can be a
commit ahead of its own barrier. Such a search passes one more barrier.

The formula follows from the commit in the same way. That matters from the first day, because `tidemark search --at` and the console's oldest links now ask for the legal
ranking, and must still give what was cited. A flag in the command (`--at` turns the ranking off) would have broken the repeating of new searches instead.

## Putting the filings with a citation first

A bonus on the score would reorder only the top 100, and the filing with the citation may be outside them. It would also end "the score is exact BM25".
So the keyword stage runs a second time, with the same terms and statistics and with the citation required. Its scores have the same bits as the first run's.
A query that already requires the citation needs no second run.

## How it was measured

The corpus is the 64,068 opinions of CourtListener's `bulk_scotus`. A question is a name, a citation, a quotation, a sentence or a parenthesis that a judge wrote beside a citation. It is asked
of the opinions filed before that judge's, and the cited case is its answer. Odd and even seeds share no answer. Seeds 1, 3 and 5 were for tuning, and 2 for reporting.

Seed 2 was looked at twice. The first formula missed two goals there by less than their error. A second was then chosen on the odd seeds, for the best sum of those two kinds. So its
seed 2 is not quite unseen, and seed 4 is given too.

| MRR | Stages, seed 2 | First try, seed 2 | Landed, seed 2 | Landed, seed 4 | Goal |
| --- | --- | --- | --- | --- | --- |
| Citation, parallel, full | .647, .021, .692 | 1, .998, .998 | 1, .998, .998 | 1, 1, .999 | .99 |
| Name | .583 | .950 | .951 | .946 | .93 |
| Short name | .332 | .561 | .533 | .539 | No worse |
| Quotation | .666 | .862 | .853 | .845 | .84 |
| Proposition | .228 | .246 | .253 | .301 | .25 |
| First cited | .277 | .363 | .349 | .362 | .33 |
| Topic | .322 | .328 | .343 | .336 | .34 |

## Names

The plan was to weigh a name's words by their rarity among titles. That needs a count of the live titles with each word at the pinned commit, and one more round. The text's
statistics are at hand already, and did as well once every word had a floor. These are from a model of the look-up alone, on 1,500 names:

| Weight of a word | MRR |
| --- | --- |
| idf among titles | .934 |
| idf among texts | .926 |
| idf among texts, plus 1 or 2 | .935 |
| The same, if a title needs half of the weight and not two fifths | .925 |

Many of the remaining misses are two cases with one name, such as the two *Brown v. Board of Education*.

`Roe v. Wade,410 U.S. 113`, with no space, held full citations at .885. A query reads `Wade,410` as one item. Changing that would change what holds repeat, so only the ranking reads the text again with the space.

## Prose

Each part by itself, on the odd seeds, with the first try's numbers:

| Parts | First cited | Proposition | Quotation | Topic |
| --- | --- | --- | --- | --- |
| None | .261 | .223 | .654 | .335 |
| Passage | .297 | .255 | .820 | .345 |
| Age | .349 | .206 | .544 | .312 |
| Passage and votes | .290 | .278 | .881 | .375 |
| Passage and age | .356 | .245 | .773 | .338 |
| All three | .348 | .269 | .861 | .377 |
| All, with 12 words for 16 | .337 | .266 | .861 | .377 |
| All, reading 30 hits for 50 | .345 | .266 | .847 | .376 |
| All, with votes for 50 hits and not 100 | .348 | .269 | .860 | .376 |
| All, with 10 voters for 20 | .351 | .264 | .856 | .377 |
| As landed | .332 | .273 | .857 | .391 |

Age and votes pull against each other: votes favour old cases, and age new ones. The first try squared the covers. That helped quotations and first citations, and cost topics.

Votes need to know which candidates a voter cites. Storing each text's citations at its put would have cost every write and a new format. So the gateway asks for the
candidates' own citations, and the voters' partitions look for those as phrases in the stored positions.

## The blend

With the first try's passages, as nDCG@10. The weight was chosen on these same queries, so the figures flatter it a little.

| Weight of the token score | SciFact | Citing sentences |
| --- | --- | --- |
| The stages' order | .717 | .433 |
| 0 | .664 | .537 |
| 1, with no passages | .708 | .521 |
| 1 | .694 | .552 |
| 2 | .713 | .552 |
| 3 | .721 | .544 |
| 4 | .726 | .535 |
| 3.5, as landed | .723 | .538 |

Equal weights were the plan, and lose on SciFact, where passages tell nothing. At 3.5, a unit test showed that the only filing with a rare name could fall out of the 50 whose passages
are read. So a token score below the mean counts half.

## The cost: a miss

The goal was 15% more CPU, and it is 62%. These are ms of shards and gateway for a search of 100 hits, in two partitions. Four clients ran on a machine with twice as many busy threads as cores, so caches were cold.

| Kind | Stages | Legal | Its further rounds |
| --- | --- | --- | --- |
| Name | 4.2 | 5.9 | The look-up |
| Citation | 3.0 | 4.5 | The look-up, and the statistics and gather of parallel forms |
| Parallel citation | 3.4 | 7.8 | The same. The official form has many more filings to rank and fetch |
| Full citation | 4.8 | 8.6 | Those, and the gather with the citation required |
| Proposition | 5.8 | 8.5 | Facts, and passages |
| Topic | 4.0 | 6.1 | The same |

The goal's estimate assumed no new round, and citations stored at each put. In a profile of such searches about 30% of all time is in the kernel, mostly waking threads. In the passages, most goes
to looking words up in each segment and to finding their positions. Halving the candidates that get votes, and testing a reporter's name before any volume, took the whole from 80% to 62%,
though the machine's load changed between those runs. Not tried: sending the facts and the look-up with the gather, and seeking parallel forms only for a page that reaches them.

## Fields in a query

`title:miranda` becomes one more condition of the search's filter, whose values come from the field's index of words. So the dense stage, totals, facets, sorts and cursors needed no change.
The price is that a field must be required of every hit: `lien OR title:roe` is refused. Making a field a leaf of the query's condition would allow that, but every kernel of the keyword index
would have to find rows that have no scoring word.

## A seal between pages

A filing that is sealed between two pages may have voted on the first, or lent its parallel citations. Undoing that would move other hits across the page's edge, so that some repeat
and some are skipped. Later pages therefore rank under the first page's seals, as they always have, and fetch and count under their own. A new search, under a hold too, ignores the sealed filing.

## What no design can do

Take two corpora with one filing each, whose text is `See 93 S. Ct. 705.` and which has no fields. In the first world, that page has the case that is also `410 U.S. 113`. In the second, the
publisher paged its volume otherwise, and it has another case. Nothing in a citation's form ties the two reporters' pages together, so the cluster gets the same bytes in both
worlds. The query `410 U.S. 113` must find the filing in one and not in the other. Only a fact that links the forms can decide it, and the `citation` field is where a corpus states that fact.

A text that has both forms side by side is no such fact. `410 U.S. 113, 93 S. Ct. 705` has the same shape as a string of two different cases without their names, or a case and its later history.
