# `tidemark receipt` stated a wider search than was run

**Found by** an independent test of the commands.

**How it showed.** After `--where judges=Lynch --filter '{"judges": "Stahl"}'`, the receipt's search named only Stahl. Its hits were right.

**Cause.** Such a filter has one key twice. The receipt keeps it so, but the command read it into a map before printing it.

**Fix.** The command prints each part of the request as it was sent. That left Python and the console, whose JSON readers keep only the last of two equal keys.
So the gateway, when it opens a receipt, now gives such a filter as a list of filters with one field each. Old receipts gain by it too.

**Tests.** `a_search_is_stated_with_every_condition_on_a_field`, `a_filter_that_names_a_field_twice_becomes_a_list`, `test_a_receipt_states_both_conditions_on_one_field`
and, in a browser, `test_a_link_states_both_conditions_on_one_field`. The last two fail on the program from before.

**Cost.** A program that sends such a receipt's request again gets 400, where it ran a wider search.

**What was turned down.** Refusing a repeated field would break `--where`, whose conditions must all hold. Writing every such filter as a list would change the seals file's format.
`seals rules --json` therefore still names the field twice.
