# A new rule deleted a filing that its filter did not list

**Found by** a tester, a model, on real processes.

**How it showed.** A rule on case 2^64, with a bound of 1e30 on another field, deleted case 2^64+1 for ever.

**Cause.** 0.2.0 kept only the nearest double of a long whole number. For its rules, a put was tested again with all its numbers rounded. A rule's age was guessed from its values.

**Fix.** A rule that was made here by 0.4.0 or later, as its id shows, rounds nothing. Any other rounds only the fields for which it has such a double. An import hides a rule's age, so an imported rule that names a decimal past 64 bits still veils the whole numbers that round to it. It deletes nothing.

**Test.** `a_rule_that_is_made_here_rounds_nothing_and_no_rule_rounds_another_field`.

**Cost.** None.
