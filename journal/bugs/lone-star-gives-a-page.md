# A lone star gave a page, and so did Lexis's notes

**Found by** a tester of the fix for pin cites, a model.

**How it showed.** After `dialed *69`, a passage was on page 69. A note labelled `n1` had the opinion's last page. Text before the first mark had none.

**Cause.** One mark made a series, and `n1` was no known label.

**Fix.** A mark with no neighbour needs other evidence, and marks that are all quoted count for nothing. `n1` begins the notes. Text before the first mark has a page [only by its caption](page-before-the-first-page.md).

**Test.** Three in `pin_cites.rs`, and `lone_star_gives_a_page.py`.

**Cost.** A short opinion with one mark in mid-sentence and no citation in its caption has no page.

**Measured.** The rules were tuned on the opinions among 8,000 random records of github.com/brianwc/bulk_scotus, and then run once on the 3,559 among 8,000 others.
A new Python check took the truth from the HTML's page elements, its heading of notes and the record's citation, as [the first](wrong-pin-cites.md) did.
Of 77,018 passages, 66,058 had a page, and 9 of those (0.014%) a wrong first or last one. In 0.4.0 that was 12,471 of 66,640, counting those that run on to an unnamed page.
2,784 in footnotes lost their page, and 510 others. 2,704 before the first mark gained one. Other courts' reporters were not measured.

**Restored.** That fix had replaced the input `*691 held that *700 it.` in `a_page_may_end_anywhere`, which it left without a page. The input is back, among the lone stars.
Giving it page 700 was tried and undone: a block quotation's mark has the same shape, and gave a wrong page.
