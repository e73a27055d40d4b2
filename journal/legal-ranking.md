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

## A seal between pages

A case that is sealed between two pages has lent its parallel citations to the first. Dropping those hits' tier would move other hits across the page's edge, so that some repeat
and some are skipped. Later pages therefore rank under the first page's seals, as they always have, and fetch and count under their own. A new search, under a hold too, ignores the sealed case.

## What no design can do

Take two corpora with one filing each, whose text is `See 93 S. Ct. 705.` and which has no fields. In the first world, that page has the case that is also `410 U.S. 113`. In the second, the
publisher paged its volume otherwise, and it has another case. Nothing in a citation's form ties the two reporters' pages together, so the cluster gets the same bytes in both
worlds. The query `410 U.S. 113` must find the filing in one and not in the other. Only a fact that links the forms can decide it, and the `citation` field is where a corpus states that fact.

A text that has both forms side by side is no such fact. `410 U.S. 113, 93 S. Ct. 705` has the same shape as a string of two different cases without their names, or a case and its later history.
