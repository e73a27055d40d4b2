# A migrating shard asked for the room of its next file only

**Found by** a tester, a model, on e40569fe.

**How it showed.** It asked for 2,493 bytes, and once it had those, for 7.8 MB.

**Cause.** The figure came from the file that was next.

**Fix.** It asks for enough to rebuild every file that is left, with the growth of those before the largest.

**Test.** `the_room_that_it_asks_for_is_enough_for_every_file`. Its first run showed that a small file grows by over an eighth, so each gets 8 kB more.

**Cost.** The figure may be too high by an eighth of the old files. The shard still goes on as soon as the next one fits.
