# A check dropped a number in bold from a quotation

**Found by** a model, while it tried to get changed quotations through.

**How it showed.** `may not use **30** statements` was found in *Miranda*, which has no such number.

**Cause.** A number after a star was taken for a page mark, and left out.

**Fix.** A star that is closed later in the paragraph is Markdown's emphasis.

**Test.** `an_emphasised_number_is_no_page_mark` in the brief crate's `briefs.rs`. Its drafts passed on a cluster without the fix.

**Cost.** A page mark inside a span of italics is read as a number, so that quotation is not found.
