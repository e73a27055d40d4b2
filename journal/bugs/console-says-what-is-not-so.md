# The console made a dead link, named an ended hold and ignored entries

**Found by** a model that tested 0.4.0's console in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Citing from a link to a far result gave a damaged link | The number of earlier hits was dropped | It is kept |
| A citation named a hold that had ended | The page never asked again | It lists the holds before it shows or copies one |
| `Court=ca9` under **Leave out** did nothing, in silence | Nothing checked the entry | Each value is looked up, and a second field is refused |
| With one result for each docket, the count was above the list's length | It counts filings | It says so |
| **What is new since** dropped that option | It was not passed on | It is |

**Test.** `python/tests/test_console_claims.py`.

**Cost.** One more search for each value that is left out.
