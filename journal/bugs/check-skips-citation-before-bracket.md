# A citation vanished before a note's call, or as a link

**Found by** a model that tested e40569fe, with `field/citation_before_bracket_is_skipped`.

**How it showed.** `925 F.3d 1339.[1]` gave an empty answer.

**Cause.** The grammar took the bracket for a subsection.

**Fix.** Calls and links' addresses are taken out before citations are sought, and the detector lists any volume and page that was not read.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
