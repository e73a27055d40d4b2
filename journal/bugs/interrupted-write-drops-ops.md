# Ctrl-C or a bad watermark dropped a Python writer's ops

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** After Ctrl-C early in a call of 50,001 ops, the next watermark passed 46,194 puts and a delete that were never saved. A `complete_through` with no zone dropped its call's ops too.

**Cause.** The writer moved ops between lists in several steps, and an exception between two of them lost the rest. The watermark was checked before the ops were taken.

**Fix.** Ops stay in their call's place until one assignment gives each an outcome (`_line.py`), and each call works out anew what is left. A call that raises reads its list again. If it had an iterator, no watermark is sent until `discard()`.

**Test.** `test_a_call_that_is_interrupted_at_any_step_keeps_its_ops` raises at each function that a call enters or resumes. The two tests after it cover iterators and watermarks.

**Cost.** A program whose iterator raises must call `discard()`. Python can still deliver a signal before the first statement of `write`, when no call has begun.
