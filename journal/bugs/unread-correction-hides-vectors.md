# A read without a session withheld a correction's vectors until its text was readable

**Found by** a model, which read the outside check's judge. That excused such a read for ever, and now only until a search has shown the text's commit to be readable.

**How it shows.** A filing is veiled, and its public correction is confirmed while the keyword index lags. A read of its vectors with `at` and no session withholds them.
With the correction's session it gets them.

**Cause.** A read that met a veil waited for the keyword commit of its session, and not for the newest that was confirmed.

**Fix.** A read of vectors with `at` waits for that one. One with neither `at` nor a session is of the newest readable commits, as a search is.

**Test.** `corrections::lagging_text::a_read_without_a_session_gives_the_vector_that_a_confirmed_correction_uses`, which failed before.

**Cost.** Such a read passes one more barrier if it meets a veil, and gets 503 if the keyword index lags by over 5 s. For a key that may only search that holds of every such read, since the wait would show which ids are veiled.
