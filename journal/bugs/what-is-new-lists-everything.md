# What is new since a name or a question was every new filing

**Found by** a model that tested 0.4.0's console in Chromium.

**How it showed.** After `Fernandez v. California` was cited, 40 unrelated opinions were all listed as new, for their `v`.

**Cause.** Plain words match a filing that has any of them. A ranking buries such matches, and a list by date does not.

**Fixed** by [a fourth try](../names-that-mean-their-case.md). Two fixes were tried and undone. [The second](what-is-new-drops-citing-filings.md) narrowed the query in the console.

**Tried.** A search with `since` took an option, `relevant`, which the console sent. For a name, a filing needed each party's rarest word within 8 words of a `v.` For other words, it needed a share of their weight in one passage.

These are the opinions, of 2,000, that have a share of a query's weight in one passage. A script apart from the product counted them, and nobody judged their relevance.

| Query | Any word | A half | Two thirds | Three quarters |
| --- | --- | --- | --- | --- |
| `qualified immunity` | 327 | 172 | 28 | 28 |
| `can police search a home when one occupant objects` | 1,916 | 2 | 1 | 1 |
| `what is the standard for summary judgment` | 1,973 | 145 | 25 | 18 |
| `ineffective assistance of counsel at sentencing` | 2,000 | 31 | 26 | 7 |

At a half, one word of two is enough. At three quarters, a lesser word of four is required. So the share was two thirds.

**Why it was undone.** A model that tested it found two faults, each worse than a list that is too long.

- It told whether a word was only in sealed filings. Words that no filing has were dropped from the share, and frequencies count sealed rows.
- It missed filings that cite the case. The rule for names knew no abbreviations or long parties, and took a subject after the name for a party.

Another try must not let frequencies decide what is listed.

**A third try** made a fixed list of words no match alone under `since`: `the` and its like, and beside a `v.` such as `United States`, `Co.` and years. It passed both tests.
It was undone since it [changed held answers](new-readings-change-holds.md). A party such as `May` must stay a match.

**Rejected.** Listing what now ranks among the first hits would miss nearly every new filing that cites a famous case.

**Test.** `test_unrelated_filings_are_not_new` in `test_console_models.py`.
