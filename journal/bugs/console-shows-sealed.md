# The console went on showing and citing a sealed filing

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
- A list, a filing or a citation's link that was left open still showed a filing 107 s after its seal.
- In a citation that was already open, Copy and Place hold both worked for the sealed filing.
- During an outage, Back gave a blank list for up to 30 s, and then the sealed hit. The check was not tried again.
- On a return to the tab, the seal of result 13 replaced the text of result 12.
- During an outage, a click on a title seemed to do nothing.

## Cause
The page asked about seals only at a click or a return, and took a failed check as leave to show the list. It did not
know which hit the dialog was showing.

## Fix
`watch.js` opens the receipts of the list on screen every 2 s. Any failure, or 3 s without an answer, hides the list and the
dialog until a whole round has passed. So does leaving the list or the tab. Copy and Place hold make the same check first.
The list records whose dialog is open, and looks again at the moment of showing, since a seal can be found while a filing's text
is on the way. A hit says "Opening…" while it waits.

## Test
`python/tests/test_console_seals.py`, and with a frozen shard `test_back_during_an_outage_hides_the_list_and_then_shows_it_without_the_sealed`.

## Cost
A visible tab opens one receipt every 2 s for each page of results. Results can't be read offline or during an outage.

## What failed
The older test of a click on a sealed hit would now race with the page, which removes the hit by itself. It stops the page's timers, so that
it still shows the click's own check.
