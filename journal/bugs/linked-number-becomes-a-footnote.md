# A linked part of a citation became a footnote's number

**Found by** a tester of the tools, a model. Version 0.4.0 was right.

**How it showed.** `§ 1630.2` with a link on its `2` was stored as `§ 1630.[2]`, and searches missed it.

**Cause.** Any link with `#` after a period or comma called a note.

**Fix.** After a number or a short abbreviation, its address must name a note.

**Test.** `a_linked_part_of_a_citation_is_no_footnote`.

**Cost.** A call there with an address such as `#2` is stored as a plain number.
