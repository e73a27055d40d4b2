# Brackets, spaced initials and the ʻokina hid words

## Found by
An independent test modelled on reports against other search engines, and a test of searches.

## How it showed
`"qualified immunity"` missed `[Q]ualified immunity`. Of 166 phrases around a bracketed word in 2,000 real opinions, 4 found their own opinion.
`R.A.V.` missed `R. A. V.`, and `Hawaii` missed `Hawaiʻi`. `"Exhibit A"` missed `Exhibit A. J. Smith`, and `"taxed in the U.S."` missed those words before the heading `B.`

## Cause
The rules for words chose one reading where the text allows two. A bracket always ended a word, a spaced `V.` was always a case name's, and other
initials always ran together. Unicode calls the ʻokina a letter.

## Fix
The fourth rules keep both readings, the pieces and the whole, as the earlier ones did for a hyphen at a line end (`pieces.rs`). The ʻokina counts as an accent.
A query looks for the pieces and the old spelling too, so older filings are still found as they are written. Of the 166 phrases, 165 now find their opinion.

## Test
`spellings.jsonl`, on the text and on the index, and the keyword index's `rules.rs`. Once, by hand, the first three rules were compared with the code before,
on the opinions and 400,000 random texts: every word and mark was the same. 21,679 sentences and fragments of the opinions were sent bare and in quotes. 694
queries were refused before and after, and none stopped finding its opinion, under either the third rules or the fourth.

## Cost
These figures are for all of the fourth rules, on the opinions' 30 MB. Splitting takes 134 ms, up from 114. Reading a deleted filing again takes 138 ms, up from 63,
because ranges are found along with the marks. There are 0.16% more words. 1,057 opinions have a word with two readings, up from 199, and phrases in those need the exact test more often.

`"J. Smith"` now also finds `by A. J. Smith`. Held searches whose own text has such a word also find and score its whole.

## What failed
Dropping the brackets would have been simpler, but `stand` would have stopped finding `stand[s]`. A list of labels such as `Exhibit` would never be complete.

The inner pieces of a word are asides, and a phrase could not go from a first half to an aside, so `"M.L.B. v. S.L.J."` would have missed `M. L. B. V. S. L. J.`
It now can, under any rules. A word that has a bracket and is also hyphenated at a line end still has no whole.
