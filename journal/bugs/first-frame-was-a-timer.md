# A browser test took a timer for a frame, and CI refused a delivery

**Found by** CI. The same commit had passed twice elsewhere.

**How it showed.** `test_pages_out_of_sight_are_checked_seldom_but_before_they_are_seen` scrolls to an unchecked page, and requires it to be blank in the first frame. It found the page visible.

**Cause.** The test fixes the page's time, and Playwright's clock then replaces `requestAnimationFrame` with a timer. Printing the function confirmed that.
A timer can fire before the browser has sent the scroll event, or after the page's check has ended. Six more tries did not repeat the failure, so which of the two happened is not known.

**Fix.** The test keeps the browser's own function from before the clock is installed. The browser sends scroll events and calls that function in one step, just before it draws. The console is unchanged.

**Cost.** None.
