# The next person could go Back to the last one's draft

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
One analyst checked a draft, followed its link and signed out. A walled analyst signed in, pressed Back twice, and saw the whole draft and then the queries.

## Cause
Searches and receipts are in the address, and signing out replaced only the history's current step. The page also saved its place to storage as it went, after that had been cleared.

## Fix
`tab.js` gives each person a new page. It goes back to the console's first step and adds a blank one, so the browser drops the rest. Steps beyond a visit to another site are blanked when they are reached. The forms no longer use the browser's own memory.

## Test
In `test_console_sign_in.py`, `test_signing_out_leaves_nothing_in_the_history`, `test_a_step_beyond_another_site_is_blanked_for_the_next_person`.

## Cost
One or two more loads of the page at a sign-out. A duplicated tab is signed out with its original. The browser's own list of visited addresses is beyond any page's reach, and still has the searches and the links that were opened.

## What failed
The first fix compared the tab's storage when a page came back from the browser's memory. But in Chromium 156, a page that was left for `about:blank` came back with its own old copy of that storage, and a reload kept the copy. The key is in that storage too. So each person's use of a tab has a random number, and `localStorage` lists those that have ended.
