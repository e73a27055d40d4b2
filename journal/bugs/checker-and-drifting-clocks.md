# The benchmark's checker took drifting clocks for late deletes

**Found by** a run of 30 minutes from two load machines, whose clocks drifted 59 ms apart.

**How it showed.** 38,869 deletes were called unchecked, and 2,489 stalenesses too low. None was late among the stages that the same machine had timed.

**Cause.** The checker allowed for one difference, the least that any second's writes showed: 20 ms.

**Fix.** It bounds each clock against each other one, with its sign, for every second. A bound loosens by 0.5 ms for each second away from its own, and the tightest counts.

**Strictness.** A machine's searches and its own deletes now get no allowance, where they got 20 ms. Across machines, the allowance is what the writes of the nearest seconds leave in doubt. With steady clocks that can be a few milliseconds more than the least of a whole run.
`tidemark check` has one clock, and is unchanged.

**Test.** `clocks_that_drift_apart_neither_raise_a_false_alarm_nor_hide_a_fault` catches a delete that is 4 ms late on one machine, or 24 across two, at the start, middle and end of such a run.
