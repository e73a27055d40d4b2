# The console ignored the roles of fields, and its links lacked context

**Found by** a model that tested 0.4.0's console in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With other roles, headings were ids and dates found nothing | `title` and `filed` were fixed | Each list asks for the roles |
| Excluded and fielded words were marked, and `children` was not | The page read the query itself | It uses the answer's `understood` and `forms` |
| A passage over a page mark had one page | The page ignored `last_page` | It shows both |
| A link to a far result lost its limit on staleness | Only the first page has one | The link holds that page's receipt too |
| A cited list of what is new had no date | A receipt has only commits | The link holds the earlier receipt too |
| "Nothing is new" stood beside a match that was left out | `left_out` was ignored | The page and the command say that none can be listed yet |
| A link opened at an unlabelled bar | The summary scrolled away | The cited hit has a caption |
| A hit lacked its court and date | Fields went by alphabet | Those come first |
| `court:ca1` got a programmer's message | It was passed on | It points to the control |
| Phrases had doubled quotes, and passages and a hold's 60 s went unnamed | Wording | Reworded |
| On a phone, an open filing had no title in view | It was hidden for room | It has a line of its own |

**Test.** `test_console_hits.py`, `test_console_claims.py`, `test_console_models.py` and `test_since.py`.

**Cost.** One more call for each list, and one more receipt in those two kinds of link.
