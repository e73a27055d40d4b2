# A caption in capitals lost its hits under a hold of 0.2.0

## Found by
An independent test of the fourth rules for words, before their release.

## How it showed
Under a hold that 0.2.0 placed over 2,000 real opinions, `SMITH V. U. S.` matched all of them before the upgrade and 288 after it.
`SMITH V. U. S. /p court` went from 1,433 to 14.

## Cause
The fourth rules read `V. U. S.` as one word in pieces, since it may be initials. An unquoted word in pieces is one item, so `v` and `US` had to stand together.
The [earlier fix](section-rules-lose-filings.md) gave that item a caption's spellings, which mended only the quoted form.

## Fix
Among unquoted words, a `V.` with a party on each side is a case name's, and each piece is an item (`caption.rs`). A party is a name, or two or more initials.
No stored word changes.

## Test
`citations_as_items.rs::an_unquoted_caption_in_capitals_means_what_it_does_in_lower_case`.

Once, on real processes, 15,681 queries were sent under one hold to 0.2.0 and to the upgraded cluster. They were the opinions' own sentences, fragments, captions and
citations: bare, quoted and beside operators. Totals, and the first ten hits with their scores, were compared. All 700 captions in capitals now replay bit for bit, unless they have an `&`.
These differences remain, and each is a correction that the changelog names:

| Queries | Have |
| --- | --- |
| 596 | A court or a year after a citation |
| 123 | A space before a subsection |
| 114 | A bracket or an ʻokina in a word |
| 68 | An `&` in a name |
| 45 | An early reporter, or one that 0.2.0 did not know |
| 31 | Initials with a `V.` that is no case name's, as in `T. V. A.` |
| 11 | A range of sections |
| 4 | A hyphen after a name and a space, which is now refused. No other query is newly refused |

No query stopped finding the opinion that it was cut from, whether 0.2.0 or this version had stored it.

## Cost
Unquoted, `Joseph V. A. Smith` does not find `VA` alone. It did not in 0.2.0 either.

## What failed
Letting any piece match, beside the whole, would have replayed every old hit. But `T. V. A.` would again find each filing with the word `a`.

## The fix split other initials

An independent test found that `Tennessee T. V. A. Act` and `ASHWANDER V. T. V. A.` missed `TVA`. Any capitalised neighbour was a party, and every piece was parted.
Now one `V.` is chosen, and the initials on each side stay one word. Beside a single initial, only a name in capitals is a party, so `Smith V. J. Doe` has the word `V. J.` again.
`DISABILITY V. A. BENEFITS` has the shape of `SMITH V. J. DOE`, and still misses `VA`. It has a case in `open_bugs.rs`.

Reading a `V.` beside a single initial as one word with it was tried on the 2,000 opinions. That query then finds `VA`, but each of the opinions' 12 captions of this shape loses hits
that a hold of 0.2.0 must replay: `MICHAEL H. V. GERALD` goes from 1,988 to 255. It was not kept. No shape can choose: the opinions have both the caption `Michael H. v. Gerald` and the
name `Richard E. V. Harris`, which are alike in capitals. Matching both readings would give `SMITH V. A. JONES` the score of `VA`, which 93 of the opinions have, and so change held scores.

## Both readings, after all

Version 0.4.0 searches for both. Where a `V.` and one other initial are parted, their whole is one more word of the query, so `DISABILITY V. A. BENEFITS` finds `VA`.
No hit is lost. The price is the one named above: `SMITH V. A. JONES` now scores `VA` too, under old holds as well. A missed filing is worse than that.
The case has moved from `open_bugs.rs` to the test above.
