# The console kept a sealed revision open

**Found by** a model that tested 0.4.0's console in Chromium.

**How it showed.** A link cited revision 1, and its commit had expired, so the title opened the current revision 2. Revision 3 replaced
that, and revision 2's docket was then sealed. Its text stayed on screen.

**Cause.** The page asked only the receipt, which speaks for the cited revision.

**Fix.** An open text that is not surely the ranked one is read again at each check, and is replaced once the cluster no longer gives it.
Nothing can vouch for a replaced revision, so the page does not wait for a seal.

Printing and copying already waited for a check of the pages out of sight, but a selection did not, and it can be dragged or pasted with
no `copy` event. A page is now checked when it is selected, and every 2 s while it stays so.

**Test.** `test_an_open_text_that_no_receipt_covers_goes_when_it_is_no_longer_current` and
`test_pages_out_of_sight_are_checked_when_they_are_selected_and_for_as_long`.

**Cost.** Such a filing's text is fetched every 2 s while it is open in a visible tab.
