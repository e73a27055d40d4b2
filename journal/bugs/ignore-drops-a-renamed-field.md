# `--ignore` dropped a field that was picked under another name

**Found by** a tester of the tools, a model. Version 0.4.0 was right.

**How it showed.** `--fields filed=decided --ignore decided` stored no `filed`, and said nothing.

**Cause.** An ignored column was never read.

**Fix.** A renamed column is read.

**Test.** `a_renamed_column_is_kept_though_its_old_name_is_ignored`.

**Cost.** None.
