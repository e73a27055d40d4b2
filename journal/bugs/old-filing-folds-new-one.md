# A filing that was listed again hid its docket's new one

**Found by** a model that tested the fix for [parallel citations](saved-search-misses-parallel-citation.md), with `old_filing_folds_new_one`.

**How it showed.** A saved search for a citation collapsed by docket. The cited case got a new vector, and no search of the chain listed a docket's only new filing.

**Cause.** The edit renewed an old filing of that docket, which came first in the order.

**Fix.** Within a group, a filing that is only renewed yields to any new one, in each partition and across them.

**Test.** `test_a_filing_that_is_listed_again_folds_no_new_one`.

**Cost.** Such a search finds the new filings twice.
