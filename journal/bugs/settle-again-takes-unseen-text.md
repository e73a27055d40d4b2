# Running `seals settle` again released or destroyed a text that nobody saw

**Found by** a tester, a model, on e40569fe.

**How it showed.** An admin listed and settled two filings. A second revision of each arrived and was withheld. The same two commands then released one and sealed the other.

**Cause.** A settled filing left the kept listing, and both a named filing that the listing lacked and an empty listing passed for "nothing to compare".

**Fix.** Both exemptions are gone. An empty listing is kept, and says that nothing was withheld. Each decision also records what it met, before it is sent, so a repeat is refused even for a user who never listed.

**Test.** `deciding::a_decision_that_is_repeated_covers_no_later_text` and `an_empty_listing_covers_no_filing`.

**Cost.** Whoever has ever listed on a machine must list again before deciding on a filing that came later.
