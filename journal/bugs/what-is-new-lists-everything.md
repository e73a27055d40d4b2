# What is new since a name or a question was every new filing

**Found by** a model that tested 0.4.0's console in Chromium.

**How it showed.** After `Fernandez v. California` was cited, 40 unrelated opinions were all listed as new, for their `v`.

**Cause.** Plain words match a filing that has any of them. A ranking buries such matches, and a list by date does not.

**Fix.** A search with `since` takes `relevant`, which the console sends. The page links to the rest. Programs keep the documented default, since a chain of theirs must miss no match.

These are the opinions, of 2,000, that have a share of a query's weight in one passage. A script apart from the product counted them, and nobody judged their relevance.

| Query | Any word | A half | Two thirds | Three quarters |
| --- | --- | --- | --- | --- |
| `qualified immunity` | 327 | 172 | 28 | 28 |
| `can police search a home when one occupant objects` | 1,916 | 2 | 1 | 1 |
| `what is the standard for summary judgment` | 1,973 | 145 | 25 | 18 |
| `ineffective assistance of counsel at sentencing` | 2,000 | 31 | 26 | 7 |

At a half, one word of two is enough. At three quarters, a lesser word of four is required. So the share is two thirds.

**Rejected.** Listing what now ranks among the first hits would miss nearly every new filing that cites a famous case.

**Test.** `test_since.py` and `test_console_models.py`.

**Cost.** The positions of up to 16 words are read in each new match, and the page makes two counts.
