# Import joined words at a page mark, and split them at inline elements

**Found by:** A model tester, on real processes.

**How it showed:** Phrases that a browser shows were not found.

**Cause:** Space inside a page mark was dropped, the table of inline elements was short, and raised endings were only in lower case.

**Fix:** Words part where a browser shows a space. An insertion that directly follows a deletion is still a word of its own.

**Test:** `words_begin_and_end_where_a_browser_shows`.

**Cost:** A padded page mark within a word now splits it, as in a browser.
