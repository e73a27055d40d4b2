# A bare section found years, and ranges hid their sections

## Found by
A review of the documented limits, shown on a running cluster.

## How it showed
`§ 1983` found "Born in 1983." `42 U.S.C. § 1985` missed `§§ 1981-1988` and `§§ 1981-86`. `85 Fed. Reg. 12` found page 12,345, and `5 U.S. 137` missed `1 Cranch 137`.

## Cause
The sign was dropped from the start of a query. Only numbers that are written out were words, and a comma in a number left no trace. A reporter's other spellings
kept its volume.

## Fix
- A plain number after a query's first `§` must be [marked as a possible section](section-rules-lose-filings.md) in the filing. Older filings have no such mark, so there any such number still matches.
- Under the fourth rules a range adds words for aligned blocks of its sections (`ranges.rs`), and a query for a section looks for the five blocks that have it. No plain word finds a block.
- They also mark a number's thousands, and a short page must not be followed by that mark.
- The first 90 volumes of the United States Reports are converted both ways.

100 bare sections from the opinions matched 7,498 times before. 6,927 of those matches are gone, and 84 in ranges are new. Of about 6,900 numbers that the opinions write in or near a list
of sections, 29 are not found as sections, leaving out volumes. One of those is a section, in `subsections 3 and 6`. Of 872 matches of full citations, none was lost, and 6 are new.

## Test
`spellings.jsonl`, on the text and on the index, and the keyword index's `rules.rs`.

## Cost
A section in a query has five more terms to look up. A filing gets about one implied word for each 8 bytes at most, and later ranges keep only their ends.

## What failed
A word for every section would have broken phrases across long ranges. The blocks first stood after a range's end, where they cut off a footnote mark that followed:
2 of 43,358 queries lost their opinion. They now stand after its start.

Other parallel citations have no fix in the text. `410 U.S. 113` is `93 S. Ct. 705` by no rule of arithmetic, so it takes a table of every case.
A filing with only `93 S. Ct. 705` and one with only `93 S. Ct. 739` differ in nothing else, yet the second cites 410 U.S. 179. Learning one from
the filings would let a later put change a held answer.

Nor can a citation among other words always rank first while scores are exact BM25: enough of the other words outweigh any one term. The promised formula fixes both
scores, and any one word is promised to be enough, so neither a bonus nor a requirement is open to us. What is promised, that a citation ranks above its scattered parts, holds:
they score nothing. Quoting it requires it.

A third test found that a footnote's mark after a section, as in `§ 1964,[7]`, passed for a list's member in 43 of 2,000 opinions. Brackets now count only straight after a lead.
`42 U.S. Code 1983` and wide digits got no mark. The fifth rules give them one. In the opinions that adds one section, in `Ala. Code 15-9-81`, and three years, as in `Miss. Code 1942`,
which has the shape of `Penal Code 1203`. A query could have looked for `Code` itself, but not for a list after it, nor for wide digits, which fold to the same word.

A bare section still misses its number after a code's name that no rule knows, as in `ORS 163.115`, or after a sign that was decoded wrongly. `open_bugs.rs` has the case.
Finding any long number with two parts wherever it stands was tried on the opinions' 527 such sections. It added 119 matches, and 43 of the 47 that were read were pages or dockets, as in `206 U.S. 158, 178`.

## Later
The [sixth rules](../text-from-pdf-files.md) fixed `ORS 163.115` and its like. Their cases are now in `printed.jsonl`.
