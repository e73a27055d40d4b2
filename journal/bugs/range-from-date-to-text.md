# A range from a date to `now` matched nothing

## Found by
An independent test of searches, on real opinions.

## How it showed
`{"gte": "2010-01-01", "lte": "now"}` gave 200 and no hit. A seal by such a range exited 0 and left 174 filings shown. And `9999-12-31T23:59:59Z` was
refused as a bound.

## Cause
Any two strings make a range of plain text, and such a range leaves out every date.

## Fix
A gateway refuses a range in which only one end is a month, day or time. The last day is read since times are compared as civil times.

## Test
`values::a_range_from_a_date_to_other_text_is_refused`.

## Cost
None.

## What failed
The check first went where a filter's JSON is read. That would have made a list of rules unreadable if one stored rule had such a range.
