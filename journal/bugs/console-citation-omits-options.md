# A citation left out the options of its search

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
With Pasted text ticked, `RICO NOT "Puerto Rico"` was cited as if its `NOT` had acted. Run as quoted, the search excludes the cited case.

## Cause
The citation and its page described only the text, the filter and the order.

## Fix
One function puts every other option that decides the hits into words, for both. It also knows those that only programs send, since a link may hold any receipt.

## Test
In `test_console_filters.py`, `test_a_citation_and_its_page_state_every_option`.

## Cost
None.

## What failed
Nothing.
