# What is new dropped filings that cite the case

**Found by** a tester, a model, before any release had it.

**How it showed.** For `Brown v. Board of Education`, the console did not list a new filing with `Brown v. Bd. of Educ.`

**Cause.** To list less noise, the console required a word of each party. It knew no abbreviations, and took a subject or a year after the name for a party.

**Fix.** The console sends the cited query as it is.

**Test.** `test_what_is_new_for_a_name_has_the_filings_that_cite_it_otherwise`.

**Cost.** [Unrelated filings were listed](what-is-new-lists-everything.md) again, for one release. A miss is worse.
