# `seals settle` cleared doubts and texts that came after `seals doubts`

**Found by** a tester, a model, on real processes.

**How it showed.** An admin listed a doubt over a spelling. The filing then entered a sealed docket. `seals settle a --public` showed that text, and exited with 0.

**Cause.** The command fetched a fresh `look`, so only a change within its own run stopped it.

**Fix.** `seals doubts` keeps a `digest` of each filing in the user's cache, by cluster. `seals settle` leaves a filing whose digest differs, names it and fails.
`--all` and `--rule` also leave a filing that the listing lacked. With no listing kept, the command goes by the filings as they are, and shows them first on a terminal.
Comparing looks was tried first, and refused a filing whose very text had been put again.

**Test.** `settle_clears_unseen_doubt.py` and `settle_all_clears_unlisted_filing.py` in `tests/bugs/fixed`.

**Cost.** Each command also reads the status. An admin who has the public text delivered must list again.
