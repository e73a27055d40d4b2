# A voter that had not recovered denied a finished erasure

**Found by** a model that read the code, after a simulated voter had become `ready` with a sealed name still in its files. That run was not traced, so this is only its likely cause.

**How it showed.** A voter that had returned with an old disk said that no erasure had finished.

**Cause.** A node that starts asks most voters for the last finished erasure, and they answered from whatever they had applied so far.

**Fix.** A voter answers only once it has recovered.

**Test.** `erased_filters::a_voter_that_has_not_recovered_does_not_deny_a_finished_erasure`.

**Cost.** None.
