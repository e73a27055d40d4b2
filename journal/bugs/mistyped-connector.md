# A connector with a stray space was searched as words

## Found by
An independent test of searches, on real opinions.

## How it showed
`breach / 5 contract` matched 1,286 opinions, where `breach /5 contract` matches 47. `warrant/s automobile` matched 86 for 6.

## Cause
A lone `/` or `+` was punctuation, and a connector against a word was noticed only if it was a number.

## Fix
Both are refused with the usual advice. Fractions, sums and a closing plural such as `defendant/s` stay prose.

## Test
`citations_as_items.rs::a_connector_with_a_space_too_many_or_too_few_is_refused`.

## Cost
None.

## What failed
Nothing.
