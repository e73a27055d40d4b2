# A sorted list skipped a group when a filing crossed the wall

## Found by
A tester, a model, in a second look at walls.

## How it showed
Under a hold, a docket's first filing came back from behind the wall between two pages. Its place was on the page before, so the docket was on neither.

## Cause
Each page chooses the first of each group anew. Seals can't disturb that, since all pages choose under the first one's. A wall binds as it is now.

## Fix
From level 8 on, a shard that collapses a page behind a wall also sums its matches' keys. The cursor, which is encrypted, keeps the total, and a page with another total gets 410. The sum is the same for any replica and any partitions.
A hash of the earlier pages alone would have cost a pass over them for each page, and with `since` a later match can decide a group too. Choosing with no regard to moves would let a walled filing hide its group.

## Test
`walls::cursors::a_sorted_list_of_groups_skips_none_when_a_filing_comes_back_from_behind_the_wall`. It was seen to fail without the fix.

## Cost
One key read for each match, beside the one that collapsing reads, and only behind a wall. It was not timed. Such a list also ends if the filing that crossed was on a later page.
