# A false quotation of a case passed as another source

**Found by** a model that tested d76b7034.

**How it showed.** `The majority read Section 1983 to mean that “…”` passed `--strict` with invented words. So did `“…” Br. 12 (quoting Venn v. Harlow, …)` and `“…” Varghese Op. at 12`.

**Cause.** Only three words, and only before the quotation, showed that a sentence spoke of a case. A law or a paper right after the quotation settled its source, whatever the sentence said.

**Fix.** The whole sentence and its note are read, for more words. A quotation is listed if the draft gives it to a case as well, or cites it to what may be an opinion.

**Test.** `words_that_a_draft_gives_to_a_case_are_no_laws_or_the_records`.

**Cost.** An uncited term or law in a sentence about a court now fails `--strict`. How often was not measured.
