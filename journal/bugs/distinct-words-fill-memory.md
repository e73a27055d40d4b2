# Distinct words and names of fields filled a shard's memory

## Found by
A model that tested [the limits on batches](rushes-fill-memory.md#extreme-content).

## How it showed
One lawful batch of 55 MB kept about 1 GB, and nothing stopped the next.

## Cause
Each word has a place in the table of counts, and each name one in every segment that has it. Only a full disk stopped puts.

## Fix
Once those take a quarter of the memory that a shard can have, keyword puts get 429. That is the least of the machine's, a container's and the process's limits. Deletes go on, and free the room.

## Test
`distinct_words_or_names_that_fill_their_share_of_memory_stop_keyword_puts_until_they_are_deleted`, in the simulation.

## Cost
A flag in a shard's progress. Batches that the log had saved by then are still applied, which is up to 10 s of writes.

## What remains
Those batches can be too many. Two writers sent batches of 4 million new words to a shard with 6 GiB, whose bound is 16 million. In one run 60 million were saved, and the shard died as it deleted them.
In another 100 million were, and it did not come back from a restart. The simulation's `vocabulary.rs` is expected to fail.

## What failed
The shard was made to count the batches that wait in the log, at 50 times their size. But texts are compressed there, and these words took half a byte each. A gateway knows the texts' true size, so it should count those that it has saved and the shards have yet to apply.
