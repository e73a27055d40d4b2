# The console searched by a filter that nobody meant

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
- `filed>=2010` in Other field counted 0 filings where 21 match. `court!=ca1`, `court="ca1"` and `court=ca1,scotus` found nothing too.
- The date 01/01/10 was in the year 10, and let every filing through.
- An address with `from=2010` or `limit=5000` acted while the form showed nothing, and of two `court`s one was dropped.

## Cause
Other field took all before its first `=` as the name, and all after it as the value. The search read the address itself, while the form silently dropped what its controls could not hold.

## Fix
Other field takes one name and one value, bare or in quotes, and refuses the signs of a range, list or pattern. A search with no hits says how its filter was read.
A year must have four digits. Each part of the address must be what the form then shows.

## Test
In `test_console_filters.py`, the tests of another field, of a year and of an address.

## Cost
A value with a comma or a like sign now needs quotes. The refusal spells it out.

## What failed
At first the year was checked before the address, so `from=1803` was told to write 1803 in four digits. The test of addresses caught it.
