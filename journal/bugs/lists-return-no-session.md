# Three lists returned no session, and one left out edits

**Found by** a tester, a model.

**How it showed.** A search after `list`, `missing` or the list of holds could be older than what those had shown. And a search with `same_revision` was refused for an edit that `staleness missing dense` did not list.

**Cause.** The answers had no session. `missing` counted only what every search counts.

**Fix.** Each returns a session. `missing` takes `same_revision`, and the command lists a vector index's edits apart, since there may be very many that need no new vector.

**Test.** `tests/bugs/fixed/lists_return_no_session.py` and `missing_omits_vectors_edit.py`, which both failed before the fix, and `test_every_answer_that_shows_a_commit_advances_the_session`.

**Cost.** The command makes three requests for a vector index, where it made one.
