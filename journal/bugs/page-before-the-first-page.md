# A passage had a page before its opinion's first

**Found by** a tester, a model, before any release had it.

**How it showed.** In `12 F.2d 559`, the line of counsel before `*559` was on page 558.

**Cause.** The paragraph that the first mark interrupts was taken to begin a page earlier. That mark may be the opinion's first page.

**Fix.** That guess is gone. The caption must cite the earlier page, and must not have the mark's own number.

**Test.** `text_before_the_first_mark_has_only_the_page_that_the_caption_cites`.

**Cost.** Without such a caption, text before the first mark had no page, until [shards were told which field has citations](../parts-and-reporters.md).
