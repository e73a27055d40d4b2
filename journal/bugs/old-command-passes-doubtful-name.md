# The command of 0.6.0 passed a name in doubt

**Found by** a tester, a model.

**How it showed.** `check-brief --strict` of 0.6.0 passed `Harlot v. Venn` for `Harlow v. Venn`, which its own gateway had called a fault.

**Cause.** The new gateway put a doubtful name only in `unchecked`, and that command fails only on faults.

**Fix.** The citation is among the findings too, as `name_differs` with the new key `name_in_doubt`. A client that does not know the key sees a fault. The command, Python and the console know it, and show the name as not checked, beside the title. A header by which new clients ask for the milder answer was considered, but a receipt would then depend on who made it.

**Test.** `a_client_that_reads_only_faults_learns_of_a_doubtful_name` in the cluster's `briefs.rs`. It was expected to fail before the fix.

**Cost.** To older clients, about 1% more of real citations are faults.
