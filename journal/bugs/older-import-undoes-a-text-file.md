# An older import undid a new text file or redaction

**Found by:** A model tester, on real processes.

**How it showed:** A text file was imported while a long import had yet to reach its id. The long import's draft then replaced it.

**Cause:** A text whose revision is new to the cluster goes with `only_if_newer`, so that it replaces no other filing of its name. That leaves it with no stamp, and any put beats it.

**Fix:** That put only claims the place. If a read shows that it won, the text is sent again with the import's stamp.

**Test:** `a_new_text_file_and_a_redaction_beat_a_late_put_that_began_before_them`.

**Cost:** New text files and redacted texts are written twice, and read once more.
