# A new rule deleted a filing that its filter did not list

**Found by** a tester, a model, on real processes.

**How it showed.** A rule on case 2^64, with a bound of 1e30 on another field, deleted case 2^64+1 for ever.

**Cause.** 0.2.0 kept only the nearest double of a long whole number. For its rules, a put was tested again with all its numbers rounded. A rule's age was guessed from its values.

**Fix.** A rule that was made here by 0.4.0 or later, as its id shows, rounds nothing. Any other rounds only the fields for which it has such a double. An import hid a rule's age, so an imported rule that named a decimal past 64 bits still hid the whole numbers that round to it. The id of a rule from 0.5.0 on now has a mark in 16 of its random bits, and such a rule rounds nothing wherever it goes. An imported rule of 0.4.0 can't be told from one of 0.2.0, so it withholds those filings.

**Test.** `a_rule_that_is_made_here_rounds_nothing_and_no_rule_rounds_another_field`, `an_imported_rule_of_this_release_rounds_nothing`, and `tests/bugs/fixed/imported_rule_rounds_long_numbers.py`. `an_imported_rule_of_0_4_0_rounds_nothing` is expected to fail.

**Cost.** None.
