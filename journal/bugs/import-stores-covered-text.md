# Import stored text under a box or an image

**Found by** a tester, a model.

**How it showed.** A name became searchable though a black box was placed over it.

**Cause.** Only the styles of the text's own elements were judged.

**Fix.** Nothing lays the page out. Instead a page is refused if anything opaque leaves its place in the flow, by its position, a negative margin, a shift or a grid's area.
So is text with a negative `z-index`, and an SVG shape that is drawn after text.

**Test.** `text_under_another_element_is_refused`.

**Cost.** A page with a placed logo or a fixed banner needs `--keep-hidden`, though it may cover nothing. Scripts are still not run.
