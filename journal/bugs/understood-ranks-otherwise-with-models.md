# With models, `understood` gave other hits

**Found by** a model that tested 0.4.0.

**How it showed.** Sent again, `abortion {410 U.S. 113 (1973)}` lost 3 of the first 10 hits.

**Cause.** Plain words are encoded as sent, so the braces reached the model.

**Fix.** For such a search, `understood` is the text as sent. Taking signs out before encoding would have changed held answers.

**Test.** `test_with_models_what_was_understood_gives_the_same_hits`.

**Cost.** Such an answer does not show its citations in braces.
