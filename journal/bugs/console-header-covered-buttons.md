# On a phone the header covered the findings' buttons

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
Signed in, on a narrow screen, “Next fault” and “Save the receipt” scrolled under the header.

## Cause
They kept a fixed distance from the top, but the header wraps.

## Fix
The page measures the header.

## Test
In `test_console_sign_in.py`, `test_on_a_phone_the_header_covers_no_button_of_the_findings`.

## Cost
None.
