# A check that fails closed

## The problem

Models that tested e40569fe got over twenty kinds of false draft through `check-brief --strict`. The check reported only what its parser had read, and took what it could not compare for a match.

## The design

The parser marks each code point of the draft that it has tested or recognised. A [detector](../crates/index/brief/src/detector.rs) with its own patterns reads the raw draft, and lists each shape of a citation, name, page, year or quotation that is unmarked.
The gateway adds what the filings could not bear out. Old clients know only two kinds of listing, so the cause goes in an optional `reason`.

## What was tried

The figures are from `benchmarks/briefs.py` on quarter 1, which the rules were tuned to. e40569fe found 94.1% of its true quotations.

| Choice | Outcome |
| --- | --- |
| List every quotation that skips or replaces a whole word | Not built. A third of real quotations have brackets or an ellipsis |
| Pass brackets only in uses known to be harmless, and demand that each word of a name is in the title | 87.5% of quotations, and 96.0% of full citations. Titles are often shorter than the true name: `Electrical Corp.` for `Electrical Fittings Corp.` Nothing in a title tells that from an invented longer name |
| Also take the caption in the filing's text, irregular verbs, and nouns after an article | 90.5% and 98.1%. The changes were not measured apart |
| Report a doubtful name as `name_differs` | Not built. It would call over 2% of real citations faulty, so such a citation is listed |
| Take every indented paragraph for a block | Syllabi became false faults, and so did a PDF's paragraphs of one line. A block must now wrap or be led to |

## Limits of the evidence

One model wrote the parser, the detector and the planted faults. The faults are planted in a passage that cites invented cases, among paragraphs of real opinions.
Paragraphs of quotations and bare citations are left out of those surroundings: with them, 39 of 900 sound passages were flagged, mostly because they had been set inside the opinion's own quotation. No lawyer's brief was measured.

The later samples are new seeds, but earlier runs on each quarter had shown failures that led to changes in the rules for names. The planted run of 5,000 was made one change before the last.
After those runs the benchmark stopped inventing names from words that the case's own caption has, and from words such as `Company`, which the check passes over.
