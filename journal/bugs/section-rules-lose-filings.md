# The fourth rules for words lost filings and added false ones

## Found by
An independent test of those rules, before their release.

## How it showed
1. `§ 14` no longer found `sect. 14`, `[§] 14` or a list with parentheses, in seven real opinions at least.
2. `§ 33` found `Va. Code §§ 20-54 and 1-14`, and `§ 1.05` found `§§ 1.1-1.9`.
3. Filings that only cite `§§ 1-16` outranked every filing about `§ 5`.
4. `"SMITH V. U.S."` no longer found `Smith v. United States`.
5. A phrase of 100 words took 7 s on 900 KB of `a[]`.

## Cause
1. A bare section relied on a list of lead words and on the lists that tie a section to a code, which are strict on purpose.
2. A state's section was recognised only beside another of its chapter, and leading zeros were dropped.
3. A range's words are rare, so BM25 weighed them most.
4. `V. U.S.` became one word in pieces, and pieces had no other spellings.
5. Once a filing has an aside or a word in pieces, each step of a phrase made several binary searches. Brackets made that easy to reach.

## Fix
1. `sections.rs` marks every number that may be a section, by one lenient grammar. In older filings any such number matches, as it did when they were put.
2. A dash after one or two digits makes a range only if it is all that follows `§§`, or if the list has a section with no dash. A later part, as in `, -705`, rules a range out.
3. A range's words weigh as if every filing had them.
4. In a query, a `V.` beside unspaced initials is a case name's. Among spaced ones, it and its neighbours get a caption's spellings, and [unquoted they are separate items](caption-in-capitals-is-one-item.md).
5. Bit sets replace the searches. A phrase is also tried at its first few places before the rest, where it had been followed from all of them to its last word.

## Test
`spellings.jsonl`, and the keyword index's `language.rs` and `rules.rs`. The fifth is in `repetition.rs`.

34,582 queries were tried on the real opinions that they were cut from. 424 bare sections that missed now match. 13 stopped matching: 12 had found a page mark
after a lead, as in `this section *82`, and one a false range.

## Cost
One more position is stored for each section. `§ 54` finds `§ 20-54`, which may be a range, and `§ 3` misses `§§ 1-5, 7-9`, which may be two sections of a state.
In a debug build the long phrase takes 0.11 s, down from 1.8 s, and 0.09 s of that is reading the text. A phrase that fails only at its last word, or a snippet of
one that matches, still takes a pass over the filing for each word, as on any repetitive text: 1.7 s there, and 0.2 s with no interruption. `timeout_ms` stops it between passes.

## What failed
Adding `sect` and `s` to the query's list of leads would have left brackets, parentheses and footnotes, which older filings have no marks for.

The usual linear search for a string does not apply, since a word in pieces or an aside gives a text several readings at once. Sets of positions as bits would divide a
miss's cost by about 64, but need a second matcher beside the one that gives places.
