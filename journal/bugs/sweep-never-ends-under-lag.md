# A sweep hid nothing while the keyword index lagged

**Found by** a tester, a model, on real processes.

**How it showed.** With a steady lag of 7 s, a saved rule left its docket public, and every request to sweep got 503.

**Cause.** Each attempt made a new commit, and waited 5 s for that. The first page of a listing did much the same.

**Fix.** A gateway keeps the first commit that it knew to cover each order, and every attempt waits for that one. An attempt that gives up first seals the matches that the shards show already,
which is safe since [the leader checks each page](paused-sweep-deletes-a-correction.md). A listing whose first page is not ready answers with no documents and a cursor, which keeps its commit.

Two more calls moved their own target. A put that matches a rule now waits 1 s for the shards, and is then judged by what they have, which the leader checks.
`POST /v1/receipts/withhold` [goes by what they have too](withhold-under-lag-binds-no-backup.md).

**Test.** `under_a_lag_of_a_minute_a_seal_hides_soon_ends_and_spares_a_correction` and `under_that_lag_a_listing_a_matching_put_and_a_call_to_withhold_all_end`, in the simulation. Both fail if each attempt waits for a new commit.

**Cost.** A few dozen bytes in a gateway for each standing order.
