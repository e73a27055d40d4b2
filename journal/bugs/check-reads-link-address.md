# A Markdown link's address was read as words

**Found by** a model that tested e40569fe, with `field/link_address_is_read_as_name`.

**How it showed.** An address vouched for a wrong party, and spoilt a right name or quotation.

**Cause.** Only marks of emphasis were dropped.

**Fix.** Only a link's words are kept.

**Test.** The lines under "Names" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
