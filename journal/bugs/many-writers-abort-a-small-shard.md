# Many writers of new words aborted a small shard

**Found by** a tester, a model, on e43ee5f9.

**How it showed.** Sixteen writers of new words aborted a shard whose data was limited to 2 GiB, and it aborted again at its restart. That happened in three runs of three. One writer, or 4 GiB, survived one run each.

**Causes.** A batch was tested against [the full vocabulary](distinct-words-fill-memory.md) when it arrived, and not after it had waited for its turn. A shard also said that it was full up to 200 ms after it had reported the commit that filled it.
And a gateway that restarted forgot the text that it had saved, and set no bound for a partition that it had not heard from.

**Fix.** A waiting batch asks again, and a shard's report covers every commit that it names. Until the shards have applied what was saved before a gateway's first put, that gateway takes their waiting batches to hold 32 times their packed size.
It takes a partition that it has not heard from to have 2 GiB.

**Test.** `vocabulary::batches_that_have_waited_for_their_turn…` and `a_restarted_gateway_allows_for_the_words_that_it_had_saved`, in the simulation.
On real processes, `tests/bugs/large/new_words.py` killed the shard before the fix, with batches of 1.5 million words, and did not after it.

**What failed.** With batches of 4 million words, the shard still died in one run of two: the first left it just under its bound, so a second was let in. A batch that is over a 64th of the memory is now refused once words take half their share.

**Cost.** A gateway that starts during a bulk load's lag holds its texts back for that lag.

**What remains.** Until then each gateway may send one batch of any size, which as new words takes about 1 GB.
