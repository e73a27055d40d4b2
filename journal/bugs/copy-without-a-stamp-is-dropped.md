# A put got a plain 200, and was replaced by a late edit or stayed veiled

**Found by** a tester (a model), with `late_copy_undoes_unstamped_revert` and `put_behind_veil_gets_plain_200`.

**How it showed.**
- A stamped edit got no answer. A script put the held text back without a stamp, and was confirmed. The edit then landed, and won. Release 0.4.0 had kept the text.
- A rule veiled a filing. Its earlier text was put without a stamp, or the rule was lifted and the veiled put was sent with a new one. The filing stayed hidden, and the answer said nothing.

**Cause.** A copy without a stamp was taken for a retry, and saved with stamp 0. Screening reported only the puts that it left out itself, and not those that an earlier veil covers.

**Fix.** Every put without a stamp that is saved counts as stamped when it came, so the leader no longer looks for copies. The late edit loses, and is reported. So is any put that a veil of its own revision covers.

A retry and a return to the held text are the same bytes, so one of the two writers must be told. It is the one with the stamp, which can send its put again. A writer that only retries must meet no remark.

**Tests.** `corrections::precedence` in the simulation, and both scripts. `plain_retries_and_late_copies_of_rising_revisions_are_never_refused_under_faults` guards the writers without stamps.

**Cost.** A retry without a stamp rewrites its row, as one with a new stamp does, but is no longer turned away and stored twice. If it lands between a correction's stamp and its batch, the correction must be sent again.
