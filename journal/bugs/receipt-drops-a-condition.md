# `tidemark receipt` stated a wider search than was run

**Found by** an independent test of the commands.

**How it showed.** After `--where judges=Lynch --filter '{"judges": "Stahl"}'`, the receipt's search named only Stahl. Its hits were right.

**Cause.** Such a filter has one key twice. The receipt keeps it so, but the command read it into a map before printing it.

**Fix.** The command prints each part of the request as it was sent.

**Test.** `a_search_is_stated_with_every_condition_on_a_field`.

**Left.** The API's answer has both conditions, but the JSON readers of Python and browsers keep only the last. Neither the Python client nor the console can make such a filter.
