# A misspelt field under `$not`, `sort` or `collapse` did nothing, in silence

**Found by** a model that read the docs' limits, and one that tested the console.

**How it showed.** `{"$not": {"Court": "ca9"}}` left nothing out, and a sort by a field that no filing has gave the order of ids.

**Cause.** Only a search with no hits was checked.

**Fix.** A first page checks each condition under `$not`, and a field to sort or collapse by that its first hit lacks.

**Test.** `test_what_the_hits_cannot_show_to_be_misspelt_gets_a_warning`.

**Cost.** A call to one partition for each value that is left out, up to 32 in a list.
