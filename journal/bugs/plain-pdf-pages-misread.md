# Three plain kinds of PDF page were misread

**Found by** a tester, a model, on f1e64cc4.

**How it showed.** A transcript kept its line numbers under a page's number or on white bands. A short page with a faint seal behind it failed as a scan. `Exhibits A B C D E`, in a file with no spaces, became `ABCDE`. Release 0.6.0 read all three.

**Cause.** The running head passed for a table's heading, and the bands for its rules. Any detail counted as a scan's. Even gaps counted as a heading's spacing.

**Fix.** Above prose, a line that ends with a number is no heading, and white shapes are no rules. A picture with no dark ink only gets a warning. A gap that also parts a whole word from the letters is a space.

**Test.** In `pdf_content.rs`: `ruled_paper_loses_its_numbers_under_a_running_head_and_on_white_bands`, `a_faint_seal_behind_a_short_page_is_only_named` and `single_letters_among_words_stay_apart`.

**Cost.** A very faint scan under a long stamp gets a warning, and no longer fails.
