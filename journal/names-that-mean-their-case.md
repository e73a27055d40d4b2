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

- Orders share a page, and each has that page's citation in its caption. `Wilson v. United States` counted 595, of which only 173 had the name. A lent citation now does not find a filing that has it as its own.
- The pages `278-279` have a docket number's shape, and matched by themselves.

### Orders that share a page

At first, a filing that owned any lent citation was left out altogether. If it also cited another namesake, it was missed, and began to match when the order on its page was sealed. No chain of `since` listed it then.

| Option | Verdict |
| --- | --- |
| List such filings again after a seal | Not built. It adds a mechanism, and the first count stays wrong |
| Leave nobody out | 595 hits for 173 |
| The gateway sends each citation with its owners | Not built. It is up to 1,024 rounds |
| The shard tests each citation against the filing's own field | Chosen. A match depends on the filing and the citation alone, so a seal only takes away. A count also needs one round less |

### Ampersands

An `&` was an operator between loose words if the party had more words after it than before. `Washington, Alexandria & Georgetown Steam Packet Co. v. Sickles` then needed any one word of each side, and was 6,086 of the 11,482 above.
Requiring the name as well had been tried, and undone because `understood` gave another count. It would also have found no citations. So the rule is gone: such an `&` is the name's, with the warning `two_readings`.
The price is that `Advertising & New York Times Co. v. Sullivan` does not require its first word. A listed legal subject there is still refused.

Real titles with `&` or `and` were then pasted in eight forms, and counted against their own words scattered. That showed three more causes:

- Two names with a semicolon between them lost their `&` to the operator.
- A caption's `AND` in capitals is an operator. There the name is now required too, and `understood` is the text as it was sent.
- A name ended at `, Individually and as Trustee`, whose words then matched by themselves.

Of 491 titles as they stand, 7 still match their scattered words, and 21 in lower case, where nothing shows the end of a caption. In 13, an `&` or a quote makes an operator query, as in `Furst & Thomas v. Brewster`, which has the shape of `Miranda & Terry v. Ohio`.

The 188 such titles of another 2,000 opinions then had 10 that matched their scattered words.

| Cause | Titles | Outcome |
| --- | --- | --- |
| A party ended at its 16th word, or at one such as `All`, and no comma came after that | 5 | Fixed. A name that is so long, or has a comma before anything but `Inc.` or the like, is a caption |
| The `t` of `AT & T` passed for that of `don't` | 2 | Fixed |
| `The Victory & the Plymothian` | 1 | Left: it has the shape of two subjects with an operator |
| `Montana Right to Life Assn. v. Eddleman`, whose name begins at `Life` | 1 | Left: it has the shape of `Applying Due Process to Acme Corp. v. Doe` |
| The misprint `John w.ga Rdner, Secretary` | 1 | Left: a word in lower case is how a subject begins |

One of them then missed its own text, as `of the State of` is more links than a pattern allows in a row. A long name now also matches as it is written.

### Initials

`E. I.` is one word, so the 25 single letters that might precede a party did not cover it.

| Option | Verdict |
| --- | --- |
| Any one word | Not built. `United States v. Leon` would count `Ruiz-Leon` |
| A mark for all initials | Not built. Every `U.S.` would be stored twice |
| A mark for a capitalised word after three or more | Chosen for those, which are rare, and too many to list |
| Every pair of letters but `De`, `St` and the like, and any word where two of the party's follow | Chosen for two |

In 2,000 opinions, 38 names that some text writes with two initials went from 49 hits to 55, and 300 other names kept the same 627. The 660 more terms cost time: the median count took 36 ms for 16, in one run of two debug builds on a busy machine.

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

A tester later found that the `In re` of a title passed for initials, and so for any party, and that one shared word made `Board of Trustees` the `Board of Education`. The figures are from before those fixes.

Most of the false alarms that were read are companion cases, misprints in the name or the citation, and titles in initials.

## Relevance

With the legal ranking, 500 questions of each of nine kinds had the same mean reciprocal ranks before and after, to three places. They are in [ranking.md](../docs/ranking.md#quality-and-cost).
