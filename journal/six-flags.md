# The six flags of 0.6.0's long runs

The benchmark expects ten hits for any plain words. Five times on 64 cores its words were `u s c title vii`, and once on 116 `fed reg part iii`. Each is [read as a citation](../docs/queries.md#citations-and-docket-numbers), which every hit
must have, and neither found any. The benchmark calls that a short list. Both runs met every other condition.
