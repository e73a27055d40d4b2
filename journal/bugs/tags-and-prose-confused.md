# Import kept tags as words, and dropped remarks as tags

**Found by:** A model tester, on real processes.

**How it showed:** `<script async defer>` was stored with its script, and `<table omitted>` vanished.

**Cause:** A tag ended at any `<`, only double quotes counted, and prose was told by its number of words.

**Fix:** Values are quoted as in HTML. Words without values must be attributes, or the element must have its end tag.

**Test:** `tags_are_told_from_remarks_by_their_attributes`.

**Cost:** A tag that goes on for over 2 KiB after a `<` in a value is still taken for text.
