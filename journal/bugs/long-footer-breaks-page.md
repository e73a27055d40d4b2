# A footer of four lines broke each page's last sentence

**Found by** a model that tested e40569fe, with `field/long_footer_breaks_page`.

**How it showed.** Phrases, quotations and names across the page's end were missed or misread.

**Cause.** The rules for words pass over three lines at most, and are part of a stored format.

**Fix.** A check leaves out all lines that recur at the foot of nearby pages. Import moves a long footer that parts a sentence to the end of a PDF file's text.

**Test.** `footers_and_footnotes_part_no_sentence` in `crates/index/brief/tests/layouts.rs`.

**Cost.** Such a footer's words count as on the last page. Stored files need importing again, and a text that is sent with its own form feeds is searched as before.
