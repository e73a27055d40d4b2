# A long stop cancelled a log node's drain

**Found by** a model, while it fixed [the same after a pause](pause-cancels-a-drain.md).

**How it showed.** A draining log node was off for a minute, and came back as a spare that took batches again.

**Cause.** It had left the map, and only its process had remembered the drain.

**Fix.** Its folder remembers it, until `admin undrain`.

**Test.** `drains::a_drain_outlasts_a_long_stop_until_it_is_called_off`.

**Cost.** A drained log node that is to serve again needs `admin undrain`, or an empty folder.
