# A veil hid a correction that added a time to a day

**Found by** a tester, a model, on real processes.

**How it showed.** A draft had `2024-03-05`, and its correction 15:00 that day. A seal of what was filed before noon hid both.

**Cause.** A veil keeps the hash of the value that matched, and a day's hash stands for its times too.

**Fix.** A day that meets a range, though some of its times would not, gets a hash that only the bare day has. The first fix did so for any bound with a time, and a tester passed that veil by adding midnight to a draft in the middle of the range. On a day that a bound cuts, a put that adds any time counts as a correction. Veils that 0.4.0 made stay as they are, since they don't say which filter made them. A higher revision passes those.

**Test.** `a_day_that_met_a_range_of_times_does_not_stand_for_its_times`. The seals crate's `earlier_veils` is expected to fail for a veil of 0.4.0.

**Cost.** Seals files are version 6, since 0.4.0 would not know that hash.
