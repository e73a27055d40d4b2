# An async write returned normally after `discard` took its ops

**Found by:** A model tester, on real processes.

**How it showed:** A feed discarded a refused batch while its next call had yet to start. That call then returned, with its delete unsaved.

**Cause:** A call lines up when it is made, but waits for its turn only once it runs. It took an empty line for success.

**Fix:** `discard` marks the calls that it overtakes. They raise `NotSaved`, and send no watermark.

**Test:** `test_calls_whose_ops_are_discarded_before_they_start_fail_and_send_no_watermark`.

**Cost:** None.
