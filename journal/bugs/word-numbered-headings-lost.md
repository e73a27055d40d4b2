# Word's numbered headings were dropped or changed

**Found by** a tester, a model, on e40569fe.

**How it showed.** `ARTICLE I` alone on its line was lost, and `Count One` became `Count 1`.

**Cause.** An empty paragraph lost its label, and numbers were never spelled out.

**Fix.** The label stays unless the paragraph's mark is hidden, and numbers up to 999 are spelled in English.

**Test.** `labels_are_spelled_out_and_may_stand_alone` in import's `word_content.rs`.

**Cost.** None.
