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
