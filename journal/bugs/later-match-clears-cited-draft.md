# Under an imported seal, a later matching revision cleared a receipt's hit

**Found by** a reader of the docs, a model, and then shown on real processes.

**How it showed.** A cited revision was redacted within its docket, and expired. A seal of that docket through that revision was imported. The receipt still showed the hit.

**Cause.** Where nothing ordered the seal against the receipt, a filing that still matched was taken to have come after the seal.

**Fix.** That guess is gone. A hit that an ended seal covers is shown only while searches show the very put that was cited.

**Test.** The story "Even if a later revision in the docket is public", and `tests/bugs/fixed/later_match_clears_cited_draft.py`.

**Cost.** A public filing that came after such a seal, and was cited before its import, is withheld from that receipt once it is edited. The receipt says so.
