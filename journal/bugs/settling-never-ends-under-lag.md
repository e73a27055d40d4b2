# Under a steady lag of 7 s, nothing could be settled or exported

**Found by** a tester, a model, on e40569fe.

**How it showed.** `seals withheld`, `settle` and `export` each failed after three minutes, and an analyst could not read vectors under her hold.

**Cause.** Each attempt waited 5 s for the newest commit, and the next needed a newer one.

**Fix.** These calls wait the lag out, for up to 62 s, before their 5 s begin. A partition with no ready replica still ends the wait at once. A cursor that keeps the first commit would not have served `settle` or the read.

**Test.** `deciding::a_steady_lag_stops_no_listing_decision_export_or_held_read`.

**Cost.** Each page takes as long as the lag.
