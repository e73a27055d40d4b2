# A changed fraction, currency or comparison was found

**Found by** a model that tested e40569fe, with `ledger/check_finds_changed_amount`.

**How it showed.** `4 years` passed for `4½ years`, `€500` for `£500` and `Tier2` for `Tier1`.

**Cause.** Every sign but `$` and `%` was dropped, and digits that touch a word were taken for a note's call.

**Fix.** Every sign counts but known punctuation, and a draft keeps such digits.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** A quotation with a plain digit for a call right after a letter is not found.
