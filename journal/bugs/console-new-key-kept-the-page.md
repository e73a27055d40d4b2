# A new key kept the last person's page

## Found by
A tester, a model, who used the console of e40569fe in Chromium.

## How it showed
A key expired with a checked draft open, and a walled key was pasted. The draft, the query, Cite's label and a court that only a walled filing had all stayed.

## Cause
A new key cleared only the lists of hits.

## Fix
A pasted key is first tried on `/v1/me`. If the tab could search before, it is then cleared as by a sign-out. So it is when a proxy's token names another person. A token for the same `sub` reloads the page, and keeps what that person typed.

## Test
In `test_console_sign_in.py`, `test_a_key_that_follows_an_expired_one_finds_nothing_of_its_holder`, `test_a_person_who_renews_her_token_keeps_only_what_she_typed`, `test_another_person_whom_a_proxy_signs_in_finds_nothing_of_the_last`.

## Cost
Whoever replaces an API key loses the tab's draft, since a key's name may be a whole team's. Behind a proxy, the page waits for one more call as it loads.
