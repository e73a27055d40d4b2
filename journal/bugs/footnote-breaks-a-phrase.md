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
