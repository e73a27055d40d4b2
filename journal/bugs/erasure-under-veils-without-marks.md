# An erasure took a correction's vectors, or left veiled ones unnamed

**Found by** a model that read the fix of [a hold's vectors](hold-gives-veiled-vectors.md), with `imported_veil_spares_no_vectors`.

**How it showed.** Under an imported veil, an erasure removed the confirmed vectors of a correction whose text was late. And veiled vectors that came while an erasure ran, as from a shard that gives back a lost history, stayed on disk while `erase --wait` succeeded.

**Cause.** Only a veil that the cluster had made itself said how far the vector indexes had come, and without that all vectors counted as older than the veil. `spared` stopped at the erasure's cut.

**Fix.** An import marks its veils. A veil with no mark, as from a restore, a handover or 0.4.0, spares every vector that no erasure has passed over yet. `spared` names every filing that still has vectors under a veil from before the erasure.

**Tests.** The script, `a_veil_without_a_mark_spares_all_vectors_once` in the store, and `an_erasure_names_a_filing_whose_veiled_vectors_came_back_while_it_ran` in the simulation.

**Cost.** After a restore, the vectors of uncorrected filings take two erasures to go. The first says so.
