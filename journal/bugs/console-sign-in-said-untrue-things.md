# The sign-in form came late, and its refusal stayed

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
A visitor with no key got no form until a request failed. In Briefs, a wrong key made the form vanish, and after a right one the refusal stayed beside “Signed in”.

## Cause
A key was stored untried, and each view showed its own refusal.

## Fix
The page asks `/v1/me` as it loads, and before it takes a key. The form alone says what is wrong with a key. A check that was refused is repeated.

## Test
In `test_console_sign_in.py`, `test_the_form_shows_at_once_and_one_true_message_with_it`.

## Cost
Signing in waits for one call.
