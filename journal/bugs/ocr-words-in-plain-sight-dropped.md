# Readable words of a scan were dropped

**Found by** a tester, a model, on e40569fe.

**How it showed.** A highlighted "not" vanished from its sentence, and so did short bold words.

**Cause.** A word needed a quarter of "paper", which was a fixed lightness, and was sampled only where bold type is densest.

**Fix.** A word is unseen only if its place is all of one colour, over its whole height. A narrow one is looked at with the paper beside it.

**Test.** `a_scans_highlighted_words_are_read_and_a_second_layer_is_not` in import's `pdf_content.rs`.

**Cost.** A few more of the specks that OCR takes for letters are stored.
