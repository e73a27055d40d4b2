# One result for each docket hid other courts' cases

**Found by** a model that tested 0.4.0's console in Chromium, and one that read the docs' limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two courts' dockets 23-1001 became one | `collapse` took one field | It takes up to four, and the console adds `court` |
| Filings whose docket is `""` became one | A blank was a value | It is none, except at an earlier release's commits |
| The count did not say how many were folded | The API could not tell | `folded` counts them exactly |
| A seal between pages dropped a whole docket in silence | No other hit may take the sealed one's place | None. It is open |

**Tried and undone.** The page that lacked the docket had a warning, `group_left_out`. A model that tested it showed that it told whether a sealed filing, never shown, had matched the query.
That is worse than the gap. `test_hits.py` now demands that no warning comes, and `test_a_seal_between_pages_takes_no_other_filing_of_its_docket` is expected to fail.

**Test.** `test_hits.py`, `test_console_claims.py` and `test_console_models.py`.

**Cost.** `folded` takes a pass over the matches for each 262,144 groups, so it is made only when asked for.
