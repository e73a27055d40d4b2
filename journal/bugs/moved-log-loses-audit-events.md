# Audit events went to a removed file

**Found by** a tester, a model, on real processes.

**How it showed.** After the live log had been moved to another disk, later deletes were in no file. A log behind a link was rotated beside the link.

**Cause.** The node assumed that its path still named its open file.

**Fix.** It compares the two before each line, and opens the path again if they differ. Links are resolved first.
A line that is written between someone's copy and their removal still goes with the file. The import then [finds the gap](stalled-audit-log-loses-seal.md).

**Tests.** `a_log_that_is_moved_away_goes_on_in_a_new_file_and_an_import_misses_no_file` failed without the fix. `a_linked_log_is_rotated_where_the_link_leads` covers links.

**Cost.** Two `stat` calls a line.
