# An import forgot that a text was found public

**Found by** a tester, a model, on real processes.

**How it showed.** Seals were imported before the filings. A text that the old cluster's admin had found public was doubted again when it arrived. If it came from a backup, it was veiled and not listed.

**Cause.** A finding named its doubt by a nonce that comes from the put's stamp, and the new cluster stamps the put anew. A restore went by the rule's date, which an import resets.

**Fix.** A finding leaves a clearance of one text and revision from one cause, which holds in any cluster. So a later seal still doubts that text. An imported veil passes the text that its cluster showed.

A put that was never found public is still doubted if it is delivered again, and its doubt may cover the filing's later revisions.

**Test.** `import_forgets_public_finding.py` and `restore_veils_text_found_public.py` in `tests/bugs/fixed`.

**Cost.** One note for each cause that is settled.
