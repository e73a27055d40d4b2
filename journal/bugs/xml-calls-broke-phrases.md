# Footnotes' calls in XML broke phrases

**Found by** a tester, a model, on e40569fe.

**How it showed.** `good cause 7 to waive`, from the Federal Register, the U.S. Code and JATS.

**Cause.** Calls were known only by their elements' names.

**Fix.** Attributes that speak of a note or of raised type count too.

**Test.** `xml_says_in_attributes_what_calls_a_footnote` in import's `markup.rs`.

**Cost.** None.
