# A backup never ended below 2 Mbit/s

**Found by** a model, while it fixed [the same at 10 Mbit/s](backup-on-a-slow-link.md).

**How it showed.** `backup create` failed with `no answer came before the deadline`.

**Cause.** A single page took over its 20 s, and was asked for again.

**Fix.** Pages are transfers, which go on for as long as bytes arrive. A silent replica is still given up.

**Test.** `thin_links::a_backup_ends_though_a_page_takes_most_of_a_minute`.

**Cost.** None.
