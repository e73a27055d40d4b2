# `forget` called a stopped node running

**Found by** an independent test of the operator's tools.

**How it showed.** Just after a shard had moved to another address, `forget` of the old one said "is running; drain it". Four seconds later it worked.

**Cause.** A node counts as up until it has been silent for that long, and the message did not say so.

**Fix.** The message says it, and to try again. The refusal itself is right.

**Test.** None for the wording. It was read on a running cluster.
