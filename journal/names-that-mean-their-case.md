# A counted name means its case

## The problem

Any one plain word is a match. `Miranda v. Arizona, 384 U.S. 436 (1966)` counted 62,000 of 64,068 opinions, and what was new for a name was [every filing with a `v`](bugs/what-is-new-lists-everything.md).
An invented citation gave hits in silence, and `Smith v. Jones, 384 U.S. 436` gave *Miranda* as the cited case.

## What a name matches

| Option | Verdict |
| --- | --- |
| Each party's rarest word | Tried before, and undone: frequencies tell of sealed filings, and change what a saved search matches |
| The name as a phrase | Not built. It misses `Massachusetts v. EPA`, and finds nothing if a subject follows the name |
| Only the citations of the cases with that title | Not built. It finds nothing where the case is absent, or without the legal ranking |
| A telling word of each party beside a `v.`, by a fixed table, and those citations too | Chosen |

The query keeps its terms and scores, and gains a condition. The hits are narrowed with the count, since "4 filings match" above 100 hits would mislead.
A later page may ask for a count when the first did not, so a cursor says which list it is of.

These are 200 cases that five or more opinions cite, each sought by a name that a justice wrote. The citation alone, under the legal ranking, is the yardstick. A name rightly finds more, such as the same suit's other decisions.

| | First run, on the cases for tuning | After its fixes, on other cases |
| --- | --- | --- |
| Filings that the citations find | 4,539 | 4,409 |
| The share of those that the name finds | 97.0% | 99.4% |
| All that the names find | 7,123 | 11,482 |
| All that the full citations find, which has every one of those | 6,407 | 4,905 |
| The median name's or full citation's count, over its citation's | 1.0 | 1.0 |

Reading the first run's worst cases showed two faults that no made-up test had:

- Orders share a page, and each has that page's citation in its caption. `Wilson v. United States` counted 595, of which only 173 had the name. Filings that have a lent citation as their own are now left out.
  One gap remains in a chain: such a filing that also cites another namesake, without its name, begins to match unlisted if the order on its page is sealed.
- The pages `278-279` have a docket number's shape, and matched by themselves.

An `&` that is read as AND keeps that reading. One such name, `Washington, Alexandria & Georgetown Steam Packet Co. v. Sickles`, is 6,086 of the 11,482. Requiring the name as well was tried and undone: `understood` then has an operator, and gave another count when it was sent again.

## Questions

Under `since`, a fixed list of words matches nothing. Requiring a share of the other words would miss filings, so any one is still enough, and the legal ranking lists the best BM25 first.
Sorted pages needed only another kind of sort key, so collapsing, cursors and seals work as before. Scores within 0.05% tie, which bounds the keys' memory.

## Wrong citations

A citation is resolved without the search's filter, among the eligible filings. The warning quotes no title, since the console could not take it back after a seal.
The misnamed case is still listed, with a reason of its own: the reader sees which case it is, and a false alarm costs no hit.

Two names agree if each party shares a telling word, in either order. The test is the distinct names that justices wrote beside a citation, and the same names beside a random other case's title.

| | Names | Right name, warned | Wrong name, warned |
| --- | --- | --- | --- |
| Tuning | 20,794 | 553 (2.7%) | 97.1% |
| Other cases | 20,092 | 371 (1.8%) | 95.4% |

Most of the false alarms that were read are companion cases, misprints in the name or the citation, and titles in initials.

## Relevance

With the legal ranking, 500 questions of each of nine kinds had the same mean reciprocal ranks before and after, to three places. They are in [ranking.md](../docs/ranking.md#quality-and-cost).
