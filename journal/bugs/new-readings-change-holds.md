# Corrected readings changed answers under holds of 0.5.0

**Found by** a tester of those fixes, a model, before any release had them.

**How it showed.** 88 of 859 held searches, chosen near the changes, differed or were refused.

**Cause.** The log marks the last commits of 0.3.0 and 0.4.0, and none since. So any new reading applies to all later commits.

**Fix.** A query that was answered keeps its reading or is refused. The fixes for [what is new](what-is-new-lists-everything.md) and for [a caption's series](lesser-misreadings-of-queries-and-captions.md) were undone.
They need a further mark in the sequencer's state, which is a new format.

**Test.** The refusals in `names.rs`.

**Cost.** Those two bugs stay open. A held passage in [a bare footnote](bare-footnote-gets-the-last-page.md) loses its wrong page, with no warning.
