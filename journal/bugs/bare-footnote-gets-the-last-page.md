# A footnote with a bare number had its opinion's last page

**Found by** a tester of the tools, a model.

**How it showed.** In HTML laid out as the Caselaw Access Project's, a note of page 103 was cited at 105.

**Cause.** Only a bare `1` could begin notes, and only if no line looked surer, as a quotation that begins with `[1]` does.

**Fix.** A line that begins with any number that was called, alone or before a sentence, begins notes, unless they have a heading.

**Test.** `a_note_with_a_bare_number_has_no_page_whatever_else_looks_like_a_note`.

**Cost.** A heading that is only such a number leaves the rest of its page without one.
