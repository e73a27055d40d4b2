# A log that was rotated on a full disk lost its reserve

**Found by** the tester, a model, of [the fix](stalled-audit-log-loses-seal.md) that added the reserve. It was never released.

**How it showed.** The live file reached 64 MiB while its disk was full, and the gateway refused all deletes.

**Cause.** The new file had no room, while the old one still had 8 MiB.

**Fix.** The next file gets its reserve before the old one is given up.

**Test.** The tester's script, which needs a loop mount and so is not in CI.

**Cost.** None.
