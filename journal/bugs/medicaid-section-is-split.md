# `Title XIX § 1902` was two provisions

**Found by** a tester of the tools, a model. Version 0.4.0 read it rightly.

**How it showed.** `benefits NOT Title XIX § 1902` dropped every filing with `Title XIX`.

**Cause.** After a Roman title, any section that looks like a year was taken for the Code's, as in `Title VII § 1983`.

**Fix.** A section whose hundreds are its title's number goes with that title, apart from 1981 to 1988.

**Test.** `a_section_that_is_numbered_by_its_title_goes_with_it`.

**Cost.** None.
