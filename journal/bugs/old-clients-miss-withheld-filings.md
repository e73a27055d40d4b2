# 0.5.0's wait for an erasure succeeded with withheld text stored

**Found by** a tester, a model, on e40569fe.

**How it showed.** 0.5.0's Python client sealed a docket and erased it with no error, and the text stayed.

**Cause.** That client looks only at `spared`, which 0.6.0 dropped.

**Fix.** A finished erasure has `spared` again, with the withheld ids, or `(unknown)` if they can't be named.

**Test.** `erase` in the simulation's `withheld_rows.rs`, and 0.5.0's own client against an upgraded cluster.

**Cost.** The old client's message speaks of vectors. Its command still refuses warnings that it does not know, so the upgrade has a step to replace it.
