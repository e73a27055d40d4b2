# One result for each docket hid other courts' cases

**Found by** a model that tested 0.4.0's console in Chromium, and one that read the docs' limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two courts' dockets 23-1001 became one | `collapse` took one field | It takes up to four, and the console adds `court` |
| Filings whose docket is `""` became one | A blank was a value | It is none, except at an earlier release's commits |
| The count did not say how many were folded | The API could not tell | `folded` counts them exactly |
| A seal between pages dropped a whole docket in silence | No other hit may take the sealed one's place | That page has the warning `group_left_out` |

**Test.** `test_hits.py`, `test_console_claims.py` and `test_console_models.py`.

**Cost.** `folded` takes a pass over the matches for each 262,144 groups, so it is made only when asked for.
