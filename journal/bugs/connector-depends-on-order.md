# `a /p b` and `b /p a` gave different hits

## Found by
An independent test of the core.

## How it showed
In the real opinions, `might /p further` found two that `further /p might` did not. Each has a paragraph that runs over two pages' footnotes.
`/s` and `/25` missed such a passage in both orders.

## Cause
A connector passed over only the footnotes nearest to the place that it tested, and read any others as text. Which were nearest depended on the side.
The benchmark's reference also passed over one page's only, and no test had two.

## Fix
The way between two places leaves out all footnotes that lie wholly between them (`reach.rs`). The nearest partner may be in a footnote and out of reach while a further one is
not, so one pass in each direction finds the shortest way from each page's start to a partner. The cost stays linear in the pages.

## Test
`connectors.rs`: one to four pages between the sides, and the property that `a /x b`, `b /x a` and `(a +x b) OR (b +x a)` agree. The property took 249 cases to fail before the fix, so it runs 2,000.

## Cost
Nothing stored changes. Filings of 0.1.0 and 0.2.0 have no marks for footnotes, so searches that those versions hold replay as before.
A search held by an unreleased build with the fourth or fifth rules may replay with the hits that it had missed.
