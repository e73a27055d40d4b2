# Some block quotations in a PDF file were not seen

**Found by** a model that tested d76b7034.

**How it showed.** A false block passed `--strict` if it had one line after a full stop, if it filled a page, or if it ran on from a sentence with no space above it.

**Cause.** Each page's margin was taken from its own lines. One line counted only after a colon, and any indent below an unfinished line was taken for a list's.

**Fix.** A narrower page has the margin of the page before. One line is a block if a citation follows at the margin. Lines hang only below what may begin an item.

**Test.** `a_drafts_block_may_have_one_line_or_no_space_above_it` and `a_drafts_block_may_fill_a_page`.

**Cost.** The first page of a narrower exhibit may be listed as a quotation.
