# A check took a lesser word of a party for its name

**Found by** a tester, a model.

**How it showed.** `John v. Mary` was found for `John Smith v. Mary Jones`.

**Cause.** A name could leave out any words of the title.

**Fix.** `given.rs` knows which words a party goes by: a person's surname, a company's first name that is no forename, and another body's first or last. A name with none of those is in doubt, unless it has several words of a body.

**Test.** `a_lesser_word_of_a_party_is_no_name` in the brief crate's `briefs.rs`. It was expected to fail before the fix. All 8 of its first lesser names passed on a cluster without the fix.

**Cost.** A few real names are now in doubt, such as `Memoirs` for `A Book Named "John Cleland's Memoirs…"`. A first rule, which took only a body's first word, also doubted `Monaco` and `Yakima Indian Nation`.
