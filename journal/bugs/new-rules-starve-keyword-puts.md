# Making rules one after another stopped all keyword puts

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Beside 15 rules of 10,000 dockets, one client made nine small rules a second. A put of one unrelated filing waited 25 s and got 503, and none landed until the client stopped.

**Cause.** A put lands only under the newest rules. At each change, every waiting batch fetched all the rules and indexed them anew, which outlasted the next change.

**Fix.** The index is kept in layers, which successive lists of rules share, so a new rule costs what its own values do. From level 8 on, the leader leaves out the long filters that the gateway has. A large batch can still take longer to send than a rule does. So once batches have been turned away for 3 s on end, the leader pauses changes of the rules for 1 s.

**Test.** `small_rules_that_come_and_go_never_have_the_long_ones_indexed_again`, `a_later_list_needs_neither_the_long_filters_nor_their_index_again` and `a_batch_that_takes_longer_than_a_rule_does_lands_and_most_rules_never_wait`.

**Cost.** While puts go on, a stream of rules takes up to a third longer, and one of them may wait 1 s. A row is looked up in a few layers in place of one. Each change still sends the ids of all rules, and the ended ones whole if those changed.
