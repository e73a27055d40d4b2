# The console showed an old list and the wrong passage, and lost the reader's place

All were found by using 0.3.0's console in Chromium on real opinions.

## A link showed a kept list

A court's link said 4 filings and opened a kept list of 3. Lists were kept by address for Back and Forward, but a click
on a link fires the same `popstate` event. Catching clicks would have missed bookmarks and typed addresses. The console
now asks the Navigation API whether the move was Back or Forward. A browser without it searches anew, which is safe.

## "Elsewhere" quoted the caption

For `negligence /p railroad`, the page fetched each filing and quoted the first `railroad`. Quoting the nearest one
would still be wrong when that is in the next paragraph, and the page can't know the index's paragraphs without a second
copy of its rules. So the shard now chooses the passages, from the places that take part in the match, if the search asks
for `elsewhere`. They travel in the hit, so receipts keep them, and the page no longer reads whole filings for a list.

## Long lists

A list of 100 hits opened ten receipts every 2 s, which was 3 MB a minute. A counter of seals to poll would be smaller,
but on a busy cluster it would change every time. The page now checks the pages near the window every 2 s, at most three
in the test, and the rest every 30 s. A page that scrolls into view is blank until it is checked. What remains is that
printing or selecting a whole list can include a hit out of sight that was sealed in the last 30 s.

A link to result 2,000 had 200 receipts and 608,880 characters. Past 16,000 it now has the cited page's receipt and the
number of hits before it. That number is outside the receipt, as the order of a link's receipts always was.
