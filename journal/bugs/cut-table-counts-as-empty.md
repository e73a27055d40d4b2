# A table that was cut to nothing was passed over in silence

**Found by:** A model tester, on real processes.

**How it showed:** Beside a sound file, a table of no bytes and a file of `pzstd` that was cut at byte 12 gave no message.

**Cause:** Only a wholly empty input was reported, and a decoder skips the frame with which `pzstd` announces the next.

**Fix:** A file that ends with that frame is refused. Any file with no rows is named in a warning. It is not refused, since tables' writers leave such parts.

**Test:** `a_file_of_pzstd_that_ends_with_a_frames_announcement_is_refused` and `a_table_with_no_rows_is_named_in_a_warning`.

**Cost:** None.
