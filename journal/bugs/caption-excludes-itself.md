# A caption or a pasted sentence excluded its own filing

## Found by
An independent test modelled on reports against other search engines, and one of the documented limits.

## How it showed
`Arden -v- Bellweather` excluded every filing with a `v`. A sentence from an opinion, with `Teague -barred` in it, found all but that opinion.
A question that ended in `Baltimore & Ohio` required `Ohio`.

## Cause
A hyphen before a letter was always `NOT`, and a lone `&` always `AND`.

## Fix
A word between two dashes is punctuated prose. In a query that reads as a sentence, by the measure that lower-case `but not` already had, an `&` between
capitalised words is part of a name, and `-word` is refused with the advice to write `NOT` or to send plain words.

## Test
`citations_as_items.rs`, for captions, names and sentences, and for the terse queries that must go on excluding.

## Cost
A list of over eight plain words with `-word` among them now gets 400. Of 15,408 sentences drawn from 2,000 real opinions and sent as queries,
527 were refused before this and the other corrections to queries, and 528 after.

## What failed
Letting a hyphen exclude when it comes last, as people type it, was considered and dropped: a pasted fragment can end there too. In a short fragment such as
`not Teague -barred`, a hyphen after a name is refused if the query has a word such as `not` or `the`. Such a word alone proves nothing, as
`statute of limitations -tolling` shows. `Teague -barred` has the very shape of `Miranda -waived`, which uses the documented `a -b`, so no rule can part them, and it still excludes.
Refusing both would stop every program that excludes a word after a name. The 2,000 opinions print that shape 7 times.
Matching both readings fails too: a hyphen is not stored, so `Miranda -waived` would find `Miranda waived his rights`.

An independent test of the fix noticed that `-against-interest` had stopped excluding. A party's name must now follow, if anything does.

## Why `Teague -barred` is a limit and no bug

Suppose that a filing says "the claim is not Teague -barred". One reader pastes `Teague -barred` from it, and wants that filing. Another types the same characters, in the documented
form `a -b`, to find discussions of Teague in which no claim was barred, and wants that filing left out. The two requests and the stored text are equal byte for byte, and the
right answers are opposite. So no reading of the request is right for both, and a refusal answers neither. What remains is to say which reading was taken, which `understood` does
(`teague NOT barred`), and to let the first reader ask for the other with `"syntax": "plain"`.
