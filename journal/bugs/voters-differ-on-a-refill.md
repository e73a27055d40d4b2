# After an upgrade from 0.3.0, voters could differ on a refill

**Found by** a tester, a model, on real processes. The difference between voters was found by reading the code, and has been shown only in a unit test.

**How it showed.** A cluster that had had a `--through` seal under 0.3.0 started in a refill, which the upgrade steps did not say.

**Cause.** A past seal of 0.3.0 begins a refill when it is replayed from the log, but not when it is read from a snapshot. The two ways also leave different editions of the ended orders. In 0.5.0 both are part of the version that a put is screened by, so one voter could save a put that another turned away.

**Fix.** The first tick of 0.5.0 gives all voters the same edition and the same refill. Leaving the refill out of the replay would not do: 0.4.0 has saved it in some voters' snapshots, and a past seal does not say whether it was imported. So any past seal begins one, and the upgrade steps say so.

**Test.** `voters_agree_on_a_put_whether_they_have_an_old_past_seal_from_the_log_or_from_a_snapshot`.

**Cost.** Such a cluster's admin runs `tidemark seals caught-up` once.
