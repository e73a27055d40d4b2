# Brackets could put one noun in the place of another

**Found by** the model that wrote the rule, and in more forms by one that tested d76b7034.

**How it showed.** `[a police chief]` for `a neutral judge`, `[defendant]` for `plaintiff`, `[or]` for `and` and `a [forged] warrant` were all found.

**Cause.** Any words that stood where a noun may stand were taken to name the same thing. Roles and links were one class of words that could be swapped, and added words were not looked at.

**Fix.** Brackets pass only if they replace a pronoun or the like, swap a party's name and role, or repeat nearby words. Others are listed as `altered`.

**Test.** `brackets_may_say_who_is_meant_but_put_no_thing_in_anothers_place`.

**Cost.** True quotations found fell from 90.6% to 87.8% of 608. The rest are listed, and are no faults.
