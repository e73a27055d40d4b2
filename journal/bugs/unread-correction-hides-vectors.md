# A read without a session withholds a correction's vectors until its text is readable

This bug is open.

**Found by** a model, which read the outside check's judge. That excused such a read for ever, and now only until a search has shown the text's commit to be readable.

**How it shows.** A filing is veiled, and its public correction is confirmed while the keyword index lags. A read of its vectors with `at` and no session withholds them.
With the correction's session it gets them.

**Cause.** A read that meets a veil waits for the keyword commit of its session, and not for the newest that is confirmed.

**Fix.** None has been tried.

**Test.** `corrections::lagging_text::a_read_without_a_session_gives_the_vector_that_a_confirmed_correction_uses` is expected to fail.
