# Two layers of OCR were stored as scraps

**Found by** a tester, a model, on e40569fe.

**How it showed.** "entitled nti led to o qualified uali ed immunity".

**Cause.** Doubles were removed letter by letter, and two programs place a word's letters differently.

**Fix.** OCR words are compared by their boxes, and the first in each place stays.

**Test.** `a_scans_highlighted_words_are_read_and_a_second_layer_is_not` in import's `pdf_content.rs`.

**Cost.** Where the layers disagree, the first is taken, even if the second is better.
