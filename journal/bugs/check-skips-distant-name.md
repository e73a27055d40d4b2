# A name apart from its citation was never tested

**Found by** a model that tested e40569fe, with `counsel/invented_name_is_never_tested`.

**How it showed.** `In Varghese v. China Southern,` with a real case's citation in its note, was found.

**Cause.** A citation with no name fitted every title, and names were sought one sentence back.

**Fix.** Such a citation takes the names of its paragraph or its note's call. One with no tested name is listed, and so is each name that is no found case's title.

**Test.** The lines under "Names" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** A bare citation fails `--strict`.
