# Async calls that started out of order lost their corrections

**Found by:** A model tester, on real processes.

**How it showed:** With `asyncio.as_completed` and no fault, calls raised `NotSaved` and left drafts in place. No release had this.

**Cause:** A call that had yet to start was taken for one that had failed, and so got an old stamp.

**Fix:** The writer asks whether the call's coroutine has ended. Consecutive calls that have not share a new stamp.

**Test:** `test_async_calls_that_start_out_of_order_all_correct_in_the_order_given`.

**Cost:** None.
