# A restored cluster showed a sealed revision in the old cluster's receipt

**Found by** the design of 0.4.0, which listed it as a limit.

**How it showed.** The old cluster cited revision 1 after its backup. The restored one sealed the docket through revision 1 and got the redaction. The receipt still showed the first text there.

**Cause.** A later revision in the same docket was taken as proof that the filing came after the seal, since the sweep had never seen the cited row.

**Fix.** Only the cited put itself clears such a hit. Nor does it pass a veil whose put had no stamp.

**Test.** The story "A seal in the new cluster covers a cited revision that only the old one had", and `tests/bugs/fixed/receipt_shows_redacted_revision.py`.

**Cost.** If the filing did come after the seal and was then edited, its public hit is withheld, and the answer says so.
