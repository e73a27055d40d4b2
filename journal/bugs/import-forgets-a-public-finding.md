# An import forgets that a text was found public

**Found by** a tester, a model, on real processes. It is open.

**How it shows.** Seals are imported before the filings. A text that was doubted as a draft or for a value, and that the old cluster's admin found public, is doubted again when it arrives. It is listed, and shown once it is settled again.

**Cause.** A finding names its doubt by a nonce that comes from the put's stamp. The new cluster stamps the put anew, so its doubt is another.

**Why it stays.** Clearing every doubt over a text that was once found public would show it under a later seal too. A finding would have to name the rule or veil that it clears, as those for ended seals do.

**Test.** `tests/bugs/open/import_forgets_public_finding.py`.
