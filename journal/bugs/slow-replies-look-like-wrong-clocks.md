# Slow replies were taken for wrong clocks

## Found by
Independent tests of recorded histories and of views.

## How it showed
With every clock right, 40 s of jitter between log nodes added 4.7 s to staleness for good, and one answer that was 3.5 s late
added as much to a writer's next watermark.

## Cause
Both dated a reading of the other side's clock at its arrival, and kept only the last. Each rise in delay then looked like a clock
going back, or like a writer's lead.

## Fix
A voter's earlier reading is carried forward, and moves only as far as a new round trip demands. A writer whose lead comes out
over 250 ms measures it again with an empty write.

## Test
`a_slow_reply_does_not_set_a_clock_back_but_a_real_step_does`, and `test_a_slow_answer_is_not_taken_for_a_fast_clock` in Python.

## Cost
A writer whose clock really is fast makes one more call for each watermark.

## What failed
Dating a reading at the middle of its round trip was considered and dropped: a delay in one direction still moves it by half.
