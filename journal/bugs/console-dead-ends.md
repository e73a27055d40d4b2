# Three dead ends in the console

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
A filing with an empty title had nothing to click. A rightly spelt court with no match got "Check its spelling". A link with a full stop after it was "damaged".

## Cause
The id stood in only for a missing title. The advice was given without asking whether the court exists. A full stop also separates a link's receipts.

## Fix
The id stands in for a blank title too. The page counts the court's filings before it advises. What can't be part of a receipt is taken off a link's end.

## Test
In `test_console_filters.py`, the tests of an empty title, of a court that exists and of a sentence's punctuation.

## Cost
One more count for each court that gave no result.

## What failed
Nothing.
