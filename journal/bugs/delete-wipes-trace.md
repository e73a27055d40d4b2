# A delete by id let a filing escape a rule

**Found by** a tester, a model, on real processes.

**How it showed.** A docket was sealed through revision 1, and then for ever. The dense writer's delete of revision 2 came before the keyword writer's put of it. Revision 3 had no docket, and was shown.

**Cause.** Traces were keyed by the exact revision through which the filing was sealed, so any higher delete or veil hid them.

**Fix.** One more note, an anchor, gives that revision. Traces now last until a put gives the filing a text, which leaves a note of its own.
Traces that were written before this fix have no anchor, and are read as they were.

**Test.** The story "Even if a delete by id has overtaken its next revision", and `tests/bugs/fixed/delete_wipes_trace.py`.

**Cost.** One more note for each filing that `--through` deletes, and another when it is next put. That put gets an entry in the audit log.
