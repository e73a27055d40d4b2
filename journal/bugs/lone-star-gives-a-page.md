# A lone star gave a page, and so did Lexis's notes

**Found by** a tester of the fix for pin cites, a model.

**How it showed.** After `dialed *69`, a passage was on page 69. A note labelled `n1` had the opinion's last page. Text before the first mark had none.

**Cause.** One mark made a series, and `n1` was no known label.

**Fix.** A mark with no neighbour needs other evidence, and marks that are all quoted count for nothing. `n1` begins the notes. The paragraph that the first mark interrupts begins a page earlier.

**Test.** Three in `pin_cites.rs`, and `lone_star_gives_a_page.py`.

**Cost.** A short opinion with one mark in mid-sentence and no citation in its caption has no page.
