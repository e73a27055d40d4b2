# A receipt of 0.3.0 showed veiled text after a restore

**Found by** a tester, a model, on real processes.

**How it showed.** A cited filing entered a sealed docket under its own revision, and was veiled. The receipt still gave its snippet.

**Cause.** Such a receipt has no stamps, so one was made from its commit as clients saw it. The rows of that release are stamped by the log's own numbers, which a restore leaves far lower.

**Fix.** A cluster's own receipt goes by the log's numbers. An inherited one can't be ordered against a veil of the cited revision, so it withholds that hit.

**Test.** `an_unstamped_hit_passes_a_veil_only_if_it_surely_came_after_the_veiled_put`.

**Cost.** After a restore, a receipt of 0.3.0 or earlier withholds a cited correction that shares its revision with a veiled draft.
