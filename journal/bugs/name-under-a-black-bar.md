# Import stored a name under a black bar

**Found by** a tester, a model.

**How it showed.** A name on `background:black` became searchable if the page's ink was `#222`, or if an earlier red cell or paragraph had no end tag.

**Cause.** Ink had to be within a sixteenth of its background's lightness, and it was inherited from elements that a browser had closed.

**Fix.** Text on black is refused unless its ink is set on that element or within it, and is lighter than a quarter of white.

**Test.** `a_name_under_a_black_bar_is_refused_whatever_ink_came_before`.

**Cost.** Light ink that a black element only inherits needs `--keep-hidden`.

A background outlasted its element too, which [a later fix](white-text-after-a-row.md) ended.
