# Import stored white text after a coloured row

**Found by** a tester, a model.

**How it showed.** White text became searchable after a grey row with no end tag. So did text styled `color:black;color:transparent`.

**Cause.** An element lasted until its end tag, where a browser ends it sooner or later. A clear colour was lost among a property's others.

**Fix.** `nesting.rs` follows HTML's rules for omitted and misplaced end tags, for `<font>` and its like, and for text in a table but in no cell.
Any declaration that clears or unsets a colour counts, and `bgcolor` counts only where a browser heeds it.

**Test.** `white_text_is_refused_after_a_coloured_row_with_no_end_tag` and `clear_ink_is_refused_after_another_colour_in_its_rule`.

**Cost.** White text on a dark background needs `--keep-hidden` if another rule for its element says `background:none`.

**What remains.** Of 1,200 random runs of tags whose text Chromium shows white on white, import first stored 13. Those with a cell outside a table were mended.
A browser also begins an unclosed `<font>` again inside the next block or after a table, so its ink beats that block's. `white_ink_that_is_carried_into_a_coloured_block_is_refused` is expected to fail.
