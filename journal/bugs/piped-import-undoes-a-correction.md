# A piped import undid a correction, and dropped lines in silence

## Found by
A tester, a model, on e40569fe.

## How it showed
An export came through a pipe at 200 kB/s. Another writer corrected its last filing after 1.5 s, and import brought the draft back and exited with 0.
A line that lost was named only if the input ended well, so never in an endless stream. With a full `TMPDIR`, or after Ctrl-C, nothing said how far the input was saved.

## Cause
Each part of a pipe took a new stamp. The report was printed once, at the end.

## Fix
A stream has one stamp. A line that repeats an id and revision takes the stamp that the earlier line won with, plus one: see [the rule](../one-rule-for-stamps.md).
Each write names its losers as it is answered, with their lines. Every error and signal gives the last saved line.

## Test
`imports::stamps::a_stream_replaces_its_own_lines_and_no_correction_and_names_each_loser_at_once`, and `a_stream_whose_next_part_finds_no_room_says_how_far_it_is_saved`.

## Cost
A stream keeps 48 bytes for each id and revision, and as much again in its table's slack. Once another writer has corrected a revision, that stream can't replace it.
