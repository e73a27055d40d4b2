# A sorted page's receipt gave out a field of a sealed filing

## Found by
An independent test of sorted and counted searches.

## How it showed
The receipt of a second page, sorted by title, returned its request. The cursor in it decoded to the title of a filing that had been sealed since, in 3 runs of 3.

## Cause
A sorted cursor has the last hit's sort value and key, and a receipt returned the request as it was sent.

## Fix
Opening a receipt replaces a sorted request's cursor with `"withheld"`, so receipts of earlier versions are covered too. Other cursors
have only commits and a count.

## Test
`backup::receipts::a_sorted_pages_receipt_does_not_give_out_the_last_hit_of_the_page_before`.

## Cost
Such a request can't be sent again as it is. Start from the first page, with `at`.

## What failed
Leaving the key out was the first plan, but the console tells a later page by it.
