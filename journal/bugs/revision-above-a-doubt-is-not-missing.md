# A revision above a doubt waited for its vectors unseen

**Found by** a tester (a model), with `public_revision_above_doubt_is_not_missing`.

**How it showed.** Revision 1 was doubted, and the text of revision 2 arrived. Searches left the filing out, yet no staleness rose and `/missing` was empty.

**Cause.** A filing counted as missing from no index while a doubt hid any of it.

**Fix.** Only the doubted revisions are left out of account. An index that has nothing else lacks the filing since the first higher revision came.

**Tests.** The script, `a_revision_above_a_doubt_is_missing_from_the_indexes_that_have_only_doubted_ones`, and the store's random histories.

**Cost.** Each new view looks at the filings that remember versions on both sides of a doubt.
