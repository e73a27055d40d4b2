# Frequent calls of `erase` erased nothing

**Found by** a tester, a model, on e40569fe.

**How it showed.** With a call every 40 s, no erasure had reached `cleaning` after 250 s.

**Cause.** A command's erasure replaced the running one, and began again.

**Fix.** From level 8 on it is queued behind another command's, and later ones take its place in the queue. Each still gets a number of its own, so a wait can tell that a forced recovery lost it.
`GET /v1/erasures/latest` must show the queued one, or 0.6.0's clients would call theirs lost. So it also has `previous`, which ends a wait while later calls keep coming. A queued erasure extends one that a node holds up.

**Test.** `an_erasure_finishes_however_often_the_next_is_asked_for`, `from_level_8_commands_queue_one_erasure_behind_another_commands`, and `test_lost_erasure.py`.

**Cost.** A second command takes up to twice as long, and ends its holds only once its turn comes. A report on an unfinished erasure asks the nodes about the previous one too. Under constant calls, 0.6.0's clients still wait, although the content goes.
