# Listing changes took the square of their number

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** A page of 1,000 cost the shard 40 ms among 200,000 changes, and 397 ms among 2 million.

**Cause.** Pages go by key, and each locked and unpacked every changed document to find the next thousand.

**Fix.** A page goes on from the last key in each segment's order by key, and merges those. Paging by commit and row was not possible, since keyword rows are not in commit order. Cursors and answers are as before, so it needs no level.

**Test.** `a_page_of_changes_looks_at_little_more_than_it_lists`.

**Cost.** 4 bytes a keyword row, and one sort of each segment. With over 4,096 filings that have had a doubt, a listing that spans a release passes over every segment once.
