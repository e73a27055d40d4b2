# Local times of the type INT96 were taken for UTC

**Found by** a tester of the tools, a model. Version 0.4.0 was right.

**How it showed.** Import refused them, and with the `--time-zone` that it advised, moved a day back.

**Cause.** Every time without a logical type counted as an instant.

**Fix.** One to which Arrow's schema gives no zone is local.

**Test.** `a_local_time_of_the_old_type_keeps_its_day`.

**Cost.** None.
