# Import stored text that was hidden in other ways

**Found by** a tester of the first fix, a model.

**How it showed.** A name became searchable though a linked style sheet, `rgb(0,0,0)`, `bgcolor`, `<font color>`, `<template>` or two classes together hid it.

**Cause.** Colours were compared as words, within one rule, and a sheet in another file was passed over.

**Fix.** `colours.rs` follows the lightness of ink and background down the elements. A page with a sheet in another file is refused without `--keep-hidden`, and so is text that is clipped or moved off the page.

**Test.** `text_is_refused_however_it_may_be_hidden`, and `linked_style_sheet_is_not_read.py`.

**Cost.** Most pages that are saved from the web now need the option. A rule is taken to reach more elements than it does, so some visible text is refused.

[Covered text](import-stores-covered-text.md) was fixed later.
