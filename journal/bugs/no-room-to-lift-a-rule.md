# No rule could be lifted once ended seals had filled their room

**Found by** a tester, a model, on real processes.

**How it showed.** After 210 seals of 10,000 dockets each, every lift got 413.

**Cause.** A lift leaves an ended seal, and no room was kept for it when the rule was made.

**Fix.** A lift is never refused. Rules have room of their own beyond that of other seals, and one is taken only if its end will fit. Restores and imports have more still, so a full cluster can be restored. Commits of earlier releases replay under their old limits.

**Test.** `a_book_that_is_full_of_ends_still_makes_and_lifts_rules_and_can_be_restored`, and `tests/bugs/fixed/no_room_to_lift_a_rule.py`.

**Cost.** Ended seals may take 64 MiB in each voter and gateway, twice as much as before. They are still kept for ever, since receipts never expire.
