# Import called a zstd file with a long window damaged

**Found by:** A model tester, on real processes.

**How it showed:** Files from `zstd --long=28` and above were refused.

**Cause:** The decoder kept its default limit of 128 MiB.

**Fix:** It takes every window that `zstd` writes.

**Test:** `zstd_may_have_its_longest_window`.

**Cost:** Such a file takes up to 2 GiB of memory.
