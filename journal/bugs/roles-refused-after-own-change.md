# Python's change of roles was refused just after another

**Found by** a tester, a model, with `roles_refused_after_own_change`. No release had it.

**How it showed.** A client that changed a role and at once changed it back got 503.

**Cause.** A gateway takes a call for a late copy if its session is older than a change that it would undo. The client reused a commit that it had heard of within 0.2 s.

**Fix.** Every such call first makes an empty write, as in the Rust client. That covers another client's change too.

**Test.** `test_a_role_can_be_changed_back_at_once` failed without it.

**Cost.** One more commit for an admin's call that closely follows a write.
