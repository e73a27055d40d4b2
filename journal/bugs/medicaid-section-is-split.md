# `Title XIX § 1902` was two provisions

**Found by** a tester of the tools, a model. Version 0.4.0 read it rightly.

**How it showed.** `benefits NOT Title XIX § 1902` dropped every filing with `Title XIX`.

**Cause.** After a Roman title, any section that looks like a year was taken for the Code's, as in `Title VII § 1983`.

**Fix.** Beside an operator, a section whose hundreds are its title's number is refused, apart from 1981 to 1988. Reading the two as one would [change held answers](new-readings-change-holds.md).

**Test.** `a_section_that_is_numbered_by_its_title_goes_with_it`.

**Cost.** It needed quotes in 0.5.0. Since 0.6.0 it is one item.
