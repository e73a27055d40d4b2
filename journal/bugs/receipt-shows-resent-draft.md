# A receipt showed a doubted draft that was sent twice

**Found by** a tester, a model, on 506b0334.

**How it showed.** A receipt cited a draft, which was then sent again, redacted and doubted. Once the redaction was found public, the receipt showed the draft.

**Cause.** The note that a public finding saved named one stamp. The veil that it had replaced covered earlier ones too, but sealed public texts.

**Fix.** The notes also name the values that the put was doubted for. Receipts withhold every earlier put that has one of them.

**Test.** `tests/bugs/fixed/receipt_shows_resent_draft.py`.

**Cost.** Four more notes, and one for each value. Under a filter of several fields, an earlier put that shares only one is withheld too.
