# A false block quotation passed a check

**Found by** a model that tested e40569fe, with `counsel/block_quotation_goes_unchecked`.

**How it showed.** An indented block with changed words was neither tested nor listed, in Word, PDF and text.

**Cause.** The Word and PDF readers dropped indents, and the parser knew a block only in a few settings.

**Fix.** For a draft the readers mark indented lines with `>`. A run of set-off paragraphs is a block whatever leads to it, and the detector lists any that the parser did not take.

**Test.** The lines under "Blocks" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** An indented paragraph of the writer's own prose is listed.
