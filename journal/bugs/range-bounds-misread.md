# A range from a year to `now`, and a bound with a space, were misread

## Found by
An independent test of import and the clients.

## How it showed
`{"gte": "2010", "lte": "now"}` gave 200 and no hit. `{"gte": " M"}` matched every filing.

## Cause
The [check for a date at one end](range-from-date-to-text.md) left out years, since they are numbers too. And text bounds were compared with their space, while stored values lose theirs.

## Fix
A gateway refuses a new range from a year to text that begins with no digit, and one whose bytes are compared with a space around a bound.
`"2019"` to `"2019-9999"` still bounds codes, and space around a date or after a numeral still makes no difference.

## Test
`doubts::a_range_that_would_be_misread_stays_in_a_stored_rule_but_is_refused_in_a_new_filter`.

## Cost
Such a filter gets 400, under a hold too. That includes `" 10"`, which was right for numbers and wrong for codes, and a range of text from `"1000"` to `"z"`.

## What failed
Trimming the bound is the plain fix, but it would change what a stored rule seals and what a held search finds.
