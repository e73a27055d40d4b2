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

## Cutting the cost

A second try took it from 54% to 37%, so **the goal of 15% is still missed**. Two default clusters ran side by side, with the old and the new program, both built without LTO.
Four clients sent 100 questions of each kind from seed 2, changing program and ranking after every 20. The figures are the CPU clocks of shards and gateway. The load was 70 to 500 on 32 cores, so one kind's figure can be off by 15 points or more.

| Kind, with 100 hits | Old: stages, legal (ms) | New: stages, legal (ms) |
| --- | --- | --- |
| Citation | 3.0, 4.7 | 3.1, 4.6 |
| Parallel citation | 3.5, 7.5 | 3.4, 7.4 |
| Full citation | 5.4, 9.1 | 5.3, 8.6 |
| Name | 4.0, 5.7 | 4.2, 5.5 |
| Short name | 4.4, 6.8 | 4.0, 5.5 |
| Proposition | 6.4, 8.7 | 6.2, 7.5 |
| First cited | 5.8, 8.3 | 5.9, 6.8 |
| Quotation | 6.8, 9.5 | 6.3, 7.9 |
| Topic | 4.4, 7.1 | 4.7, 5.3 |
| Mean | 4.86, 7.47 | 4.78, 6.55 |
| Added, in each of three runs | 56%, 50%, 57% | 42%, 31%, 39% |
| The same with 10 hits | 73%, 80%, 73% | 47%, 56%, 56% |

The program as landed, with other changes to the keyword stage, was then run alone at a load of 800. It added 41% with 100 hits and 56% with 10.

The profile said that rounds cost more than the work in them. For a proposition, the search threads' own code was about a third of what was added. The rest was messages and waking threads,
about a tenth of a plain search for each round.

| Change | What it addresses, as a share of a plain search in the old profile |
| --- | --- |
| For prose, the fields of the first 50 come with the candidates. The gateway reads the facts there, and the page uses them too | The round for facts, and often one for hits: 10% each |
| Positions are found step by step for all words and filings, so that cache misses overlap | 5%, for prose |
| A citation's spellings and 15 marks are looked up only when a row needs them | Up to 2%, for a parallel citation |

These were timed only together. Part of the first one's gain is a fetch that a plain search could be spared in the same way. It is not made for an order by tokens, where no partition
can foresee the blend, nor after a page with a hit of over 2 KiB. That limit is an estimate.

Citations hardly changed, and their three kinds alone add 21 points to the mean. They run the keyword stage two or three times. Seeking parallel forms only for a page that reaches them
would change `cut_at`, `left_out` and whether there is a cursor, all of which a hold repeats. Sending the look-up with the gather needs a new call, and would save about 5 points.

### What was checked

| Check | Result |
| --- | --- |
| A hold of the old program, replayed by the new: 2,250 questions of seed 4 in six shapes, with second pages from the old cursors | All the same. A first try compared the cursors too, which differ between any two searches |
| MRR on seed 2 | As above, to three places, for every kind |
| nDCG@10 with the default model, as BM25, stages and legal | SciFact .665, .717, .723. Citing sentences .505, .433, .538 |
| 1,800 plain searches on 2a2edf87, which has none of these features, and on 5a15351e | The same answers, in 6.70 and 6.80 ms. Prose alone was up to 20% dearer, but one program differed by 17% between two imports |
| 50 searches of the opinions with the ranking, `since`, `passages`, `collapse`, `plurals`, nested filters and `title:`, singly, in pairs and together | Pages add up, and a hold repeats after an edit. After a seal, cursors and receipts lose just the sealed hits, and the hold shows none |
| The console in Chromium, on the opinions | A name, a parallel citation, a field, passages, a citation's page, what is new since, and a seal behaved |

### The options through each client

These are medians of elapsed ms on the opinions, on a busy machine. The small search is a phrase with 10 hits, and the large one six common words with 1,000.

| Option | Small: HTTP, command, Python | Large: HTTP, command, Python |
| --- | --- | --- |
| None | 5, 31, 6 | 10, 37, 22 |
| `since` | 7, 29, 9 | 15, 49, 27 |
| `collapse` | 4, 25, 7 | 10, 41, 27 |
| `plurals` | 4, 23, 6 | 9, 30, 21 |
| `passages` | 8, 28, 11 | 194, 273, 266 |
| Snippets | 10, 29, 12 | 199, 256, 200 |

The worst gap was that `tidemark search` always asked for snippets, so each of its long lists cost what the last row does. The other rows have the new `--no-snippets`.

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

## The figures of 0.4.0

These are mean reciprocal ranks on 64,068 Supreme Court opinions from CourtListener, with no vectors. Each question is something that a judge wrote, and its answer is the case that the
judge cited. There are 500 of each kind, so the figures for prose are good to about ±0.035.

| Question | Stages | Legal |
| --- | --- | --- |
| A citation | 0.65 | 1.00 |
| A parallel citation | 0.02 | 1.00 |
| A name with its citation | 0.69 | 1.00 |
| A name | 0.58 | 0.96 |
| One party's name | 0.33 | 0.53 |
| A quotation | 0.67 | 0.85 |
| The sentence before a citation | 0.23 | 0.25 |
| The same, of a case that nobody had cited yet | 0.28 | 0.35 |
| A topic in a few words | 0.32 | 0.34 |

| nDCG@10 with the default model | BM25 alone | Stages | Legal |
| --- | --- | --- | --- |
| SciFact | 0.665 | 0.717 | 0.723 |
| 786 citing sentences, in 1,000 opinions | 0.505 | 0.433 | 0.538 |

The ranking makes one to five more rounds of calls, and a search that does not ask for it makes none of them. This is the CPU time that it adds to a
keyword search of those opinions, in two partitions on a busy AMD Zen 5.

| Question | 100 hits | 10 hits |
| --- | --- | --- |
| A sentence, a quotation or a topic | 13-25% | 21-26% |
| A name | 32-39% | 42-57% |
| A citation, in any of the three forms | 48-117% | 73-124% |
| All nine kinds | 37% | 53% |
