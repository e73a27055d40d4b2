# A saved search missed filings that began to match through another one

**Found by** a model that tested 0.4.0, with `usage/saved_search_misses_parallel_citation`.

**How it showed.** A brief cited *Roe* only as `93 S. Ct. 705`, and came while the token index lacked *Roe*. No later search for `410 U.S. 113` with `since` listed it.

**Cause.** `since` looked only at a filing's own puts. Under the legal ranking, a match also depends on other filings and on the roles of fields.

**Fix.** A new case renews all that match only through its citations, and a change of roles renews all that match through them.
A seal could also make room among the five named cases or the eight parallel citations. Listing again after a seal would tell that the sealed filing had matched,
so a search with `since` takes all names and citations from the start. Commits of earlier releases list what they did.

**Test.** `python/tests/test_legal_lists.py`, the first three.

**Cost.** One more look-up in such a search, and a round for each eight parallel citations. An edit of a cited case repeats the filings that have only its parallel citation.

**What remains.** A name's words weigh by their rarity. So a title with about two fifths of the name can drift into `similar_name` as the corpus grows, and is then not new.
