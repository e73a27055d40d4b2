# A Word file's footnotes got the wrong numbers

**Found by** a tester, a model, on e40569fe.

**How it showed.** After a note marked `*`, notes 1 and 2 were stored as 2 and 3.

**Cause.** All calls were numbered by their place in one list.

**Fix.** `notes.rs` counts each kind apart, with the section's start and restart, and passes over notes with their own marks. A note whose call is white is kept.

**Test.** `notes_are_counted_as_word_counts_them` in import's `word_content.rs`.

**Cost.** Numbers that restart on each page can't be known without a layout, and get a warning.
