# A filing that moved behind a wall stayed readable

## Found by
A tester, a model, on e40569fe.

## How it showed
An analyst placed a hold. After two filings had moved behind her wall, she read both whole under it, and a colleague's receipt quoted them.

## Cause
A wall tested only the row that would be shown.

## Fix
From level 8 on, each call of a walled caller also names the keyword commit that a fresh search would pin, and the filing's row there must pass too. Receipts test the present fields at any level.

A ranked list goes on by its offset, so a filing that left an earlier page would make the next one skip a hit. The first page's commit for the wall can't be named again, since no hold keeps it. So the cursor has a hash of the hits before it, and a page whose ranking begins otherwise gets 410.

## Test
`walls::cursors`, `walls::receipts::a_receipt_withholds_a_filing_for_as_long_as_it_is_behind_the_wall`, and the twins' requests under a hold, in the tests of a cluster.

## Cost
Nothing for a fresh search. At an earlier commit, a second look-up for each document that has ever had a walled row, or for every document if the wall hides much. Opening a receipt behind a wall takes one more round of calls.
