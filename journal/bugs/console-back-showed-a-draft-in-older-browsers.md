# Without the Navigation API, Back still showed the last person's draft

**Found by** a tester, a model, on fb179690, in Chromium with that API taken away.

**How it showed.** Bob followed a link to findings, opened the Cluster tab and signed out. Ann signed in and went back to that tab, and then to his draft.

**Cause.** Only that API told Back from a link. A step with nothing private in its address loaded Bob's page again, and the steps before it then passed for new links.

**Fix.** In such a browser each visited step has a state, and a new one has none.

**Test.** `test_back_finds_nothing_of_the_last_person_in_a_browser_without_the_navigation_api`, in `test_console_sign_in.py`.
