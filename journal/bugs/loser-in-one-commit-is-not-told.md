# A put that lost within its own commit was not listed as superseded

**Found by** a tester, a model, in a record of requests to real processes.

**How it showed.** Two clients put different texts under one id, revision and stamp. Both landed in one commit, and both got an empty `superseded`.

**Cause.** The gateway took a row that was born in its batch's commit for that batch's own.

**Fix.** It compares the content whenever the stamps are equal.

**Test.** `of_two_puts_with_one_stamp_in_one_commit_the_loser_is_told`, in the simulation, failed without the fix.

**Cost.** A write with `"wait": "searchable"` reads its winning puts back from the shards. Other writes pay nothing.
