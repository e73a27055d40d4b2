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

## Test
`spellings.jsonl`, on the text and on the index.

## Cost
The index looks up one more mark for each candidate that fails its quick test, and gives those that have the mark the exact test.

## What failed
Footnotes can't be asides, as headers are: all their words would be neighbours to a connector, and a phrase passes over only 40.

No exact fix exists. A footnote that runs on from the last page has no number, and without a rule above it, its bytes are those of a double-spaced line of the body.
A word that is hyphenated across footnotes also keeps only its halves. Both have a test in `open_bugs.rs`.
