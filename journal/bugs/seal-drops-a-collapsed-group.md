# A seal between pages dropped a whole group in silence

## Found by
A model that read the docs' limits, and one that tested the console.

## How it showed
A docket's best filing was sealed before its page was asked for. The docket had other public matches, and no page showed any or said so.

## Cause
Every page chooses the groups' hits under the first page's seals.

## Fix
The page that passes over such a hit has the warning `groups_left_out`, and the console then searches again, which shows the docket. The warning is given only if the group has an unsealed match, so it tells no more than a new search at the same commits.

## Test
`test_a_later_page_warns_only_of_a_lost_group_that_a_new_search_would_show`, and `test_a_seal_between_pages_takes_no_other_filing_of_its_docket` in a browser.

## Cost
One more round, for a page that passes over a sealed hit.

## What failed
On paper, the cursor could carry the groups that are owed a hit, and list each one's next filing in its own place. That breaks the promise that a seal between pages only removes.
