# A veil over a hidden row listed no drafts

**Found by** a tester, a model, on real processes.

**How it showed.** A filing was corrected, put back with a veiled value, and veiled again by another rule. The correction, by then a draft, passed the second veil.

**Cause.** A sealed row's drafts were taken to be in its veil. A row that a veil hides by its values came later, and has more.

**Fix.** The new veil's drafts are then unknown.

**Test.** `tests/bugs/fixed/draft_behind_hidden_put.py`.

**Cost.** Its corrections under the same revision wait for an admin.
