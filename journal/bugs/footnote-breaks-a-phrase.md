# Footnotes in mid-sentence broke phrases

## Found by
A review of the documented limits, shown on a running cluster.

## How it showed
`"qualified immunity"` missed a filing whose page ended after `qualified`, with a footnote below.

## Cause
In text from a PDF file, a page's footnotes stand between the halves of a sentence, and were read as its next words.

## Fix
The fourth rules mark the first word of such footnotes and the first word of the next page (`footnotes.rs`). Phrases and connectors may go over that stretch as well as
through it, so a wrong guess hides nothing. The 2,000 real opinions have 567 such places, in 172 of them.

The fifth rules add the whole of a word that is hyphenated across footnotes, as an aside after its second half, and a phrase takes it for both halves.
The opinions have 24 such words, such as `liabil-` and `ity`. They also see a rule of `_` or `-` above a footnote that runs on, which the fourth saw only near the page's end.
A snippet no longer marks the footnotes inside a match.

## Test
`spellings.jsonl`, on the text and on the index, `snippets.rs`, and the keyword index's `rules.rs`. Once, by hand, the first four rules were compared with the code before,
on the opinions and 300,000 random texts: every word and mark was the same.

## Cost
The index looks up one more mark for each candidate that fails its quick test, and gives those that have the mark the exact test.
The fifth rules make keyword content version 5. A filing that was put under older ones keeps them until it is put again.

## What failed
Footnotes can't be asides, as headers are: all their words would be neighbours to a connector, and a phrase passes over only 40.

Seeing a typed rule above any word lost 35 real footnotes: the rule in a slip opinion's caption took their place. So the word must be in lower case.
Putting a parted word's whole after its first half, as for other broken words, would need a look ahead that agrees with marks not yet given.

No exact fix exists for a footnote that runs on from the last page, with no number and no rule above it. These two have the same shape, and `"qualified immunity"` should find only the first:

| Before a blank line | The page's last line | The next page |
| --- | --- | --- |
| `the officer has qualified` | `as the court held in Smith v. Acme Co.`, the end of a footnote | `immunity from suit` |
| `the officer has qualified` | `for a share in the former Acme Co.`, the next line of a double-spaced text | `immunity from tax` |

A phrase that could pass from any line to the next page would find text that no court wrote. `open_bugs.rs` has the case.

## Footnotes that ended in the wrong place

An independent test of the fifth rules found `immuargument` and `inlay`: halves that do not belong together.
The fifth rules were corrected before any release had them. The first four give the same words and marks as before on 2,000 opinions.

| Cause | Fix |
| --- | --- |
| The `s` of a possessive at a line's end was taken for a header | Only letters on lines of their own are a header's |
| A slip opinion's long caption has one space after its page's number | A title after a number is a header if a label follows. Citations and lists do not pass over this kind yet |
| A missed header let footnotes run over the next page | Footnotes with a label among them are not passed over |
| A footnote that ended in a hyphen hid its page's end | That end is noted |

42 of the opinions changed, and both false words in them became the true ones. The first attempt looked for labels in part of a line,
and took `(GINSBURG, J., dissenting).` for one. The test is `footnotes_end_where_their_page_does`.

Two more faults came with the fifth rules:

- Highlights were parted around footnotes for filings under the fourth rules too, which changed held snippets. They no longer are.
- `each_word_is_what_its_own_stretch_of_text_folds_to` did not know parted words, and failed when it drew one. It now checks their place and marks, as it does a range's.

A text of nothing but headers with hyphens, such as `.a-\n\n1 A\f` repeated, took 4 µs a byte: each hyphen read the next 40 words of headers again, in search of
a second half. The piece in `repetition.rs` that showed it had been changed to one that passed, and is back. Under the fifth rules a word amid headers is not broken.
The third and fourth rules cannot change, and keep that cost.

`§ 10001` finds `Zip Code 10001`, and has a case in `open_bugs.rs`. No shape tells a section after `Code`: the opinions have the section `Ala. Code 15-9-81`, and the years
`Miss. Code 1942` and `Judicial Code 1948`, which look like `Penal Code 1203`. They have no zip code's number. A list of names such as `Zip` would change the marks that are stored,
and so need new rules for words. Excluding it in the query was tried, as `§ 10001 NOT "zip code 10001"`. That loses a filing with both the section and the address, and a missed section is worse.

## Later
The [sixth rules](../text-from-pdf-files.md) fixed `Zip Code 10001` and most footnotes that run on. Their cases are now in `printed.jsonl`.
