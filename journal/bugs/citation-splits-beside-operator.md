# Beside an operator, a citation fell apart

## Found by
An independent test of searches.

## How it showed
`sanctions NOT No. 1:20-cv-00417` dropped every filing with the word "no" and kept the docket. `410 U.S. 113 (1973) AND abortion` found any filing
with that year. And alone, `212 F. Supp. 2d 105 (N.D. Ohio 2002)` was not required, though the same with `D. Mass.` was.

## Cause
The lexer made a token of each word that goes with a citation, and only the rule for a query of nothing but citations looked at their role. Operators took the
nearest token. Whether a word was a court's came from the list of abbreviations that don't end a sentence, which has no `Ohio` or `May`.

## Fix
A pass after the lexer, `cited.rs`, joins a citation with its lead words, further pages, initials, later sections, parallel citations and a parenthesis that
ends in a year. The parser sees one item, which matches by its citations alone. No list of courts is needed. In a query of plain words, any
of the words may still match, so those searches score and match as before.

## Test
`citations_as_items.rs` puts 14 forms on each side of every operator.

## Cost
Held searches of these forms replay with the corrected reading.

## What failed
The first plan was to take in every word that the lexer calls incidental. That includes any word of three letters after a docket number, as it may be a judge's
initials, so `08-1234 gun /s rifle` would have lost its `gun`. Initials now have to be attached, in capitals or in parentheses. For the same reason
`action` leads a docket number but not a statute. A range of pages, `120-21`, has a docket number's shape and had to be told apart by its place.

An independent test of the fix found that a footnote, as in `384 U. S. 436, 444, n. 4 (1966)`, still ended the item.
Another found that any words before a year passed for a court, as in `429 U.S. 97 (prison guards 1976)`. Asking a capital or a dot of each
was undone, because a third test found it worse: the year of `(sdny 2002)` or `(decided June 1, 2002)` became a term, which gave filings without the citation.
Without case, only a list of all courts tells `(new york 2002)` from `(prison guards 1976)`, and no such list is complete.

So a parenthesis must now show what it is (`court.rs`): by a dot, a number, an abbreviation, a district, a state, a month, or capitals. Any other is refused where the
two readings find different filings, so a gap in the list costs a refusal and never a wrong answer. Reading it as words, as 0.2.0 did, would bring back the filings without the citation.
Of 2,082 different parentheses that end in a year after a number in the opinions, 3 are refused as they are printed, and about 2% if typed in lower case.
`(Prison Guards 1976)` has the shape of `(Approved Draft 1962)`, and goes with the citation. The test is
`words_before_a_year_that_show_no_court_are_refused_where_the_reading_matters`.

## The refusal took in publishers

An independent test found that `(Vernon's 1974)` and `(Commission on Civil Rights 1974)` got 400: every run of letters had to be capitalised.
Now a name need only begin and end with a capitalised word.

## The refusal took in editions

One opinion cites `31 § 5303 (Official translation 1990)`, which got 400. A parenthesis whose last word before the year is `translation` or `edition` now goes with its citation.
The test is the one above. `draft`, `supplement` and `revision` were left out, since `(military draft 1970)` and `(dietary supplement 1994)` are words to search for.

Asking a capital only of the first word was tried on the 2,000 opinions. It took in that one parenthesis and no other, and it dropped the words of `429 U.S. 97 (Prison guards 1976)` in silence:
7 hits, where the words find 455. Two of the opinions' own parentheses are still refused, such as `(campaign speech in fall of 1866)`, which has the shape of `(prison guards in 1976)`.
It has a case in `open_bugs.rs`.

## The refusal is gone

Since 0.4.0, every parenthesis that ends in a year goes with its citation, and `court.rs` is deleted. The refusal was there because the words of `(prison guards 1976)` would
stop matching in silence. `understood` now shows them inside the citation's braces, and they still improve the rank. The test is `any_parenthesis_that_ends_in_a_year_goes_with_its_citation`.
