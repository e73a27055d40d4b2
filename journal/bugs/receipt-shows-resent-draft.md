# A receipt shows a doubted draft that was sent twice

**Found by** a tester, a model, on 506b0334. It is open, and no fix was tried.

**Cause.** The note that 7a3706e4 saves at a public finding names one stamp. The veil that it replaced covered earlier ones too, but sealed public texts.

**Test.** `tests/bugs/open/receipt_shows_resent_draft.py`.
