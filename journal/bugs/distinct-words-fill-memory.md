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
A flag in a shard's progress.

## A burst
Batches that the log has saved are still applied, and 10 s of them could be too many. Two writers sent batches of 4 million new words to a shard with 6 GiB, whose bound is 16 million. In one run 60 million were saved, and the shard died as it deleted them.
In another 100 million were, and it did not come back from a restart.

So a gateway counts the text that it has saved and a partition has yet to apply. Gateways share a 64th of the smallest replica's memory, which as new words would take a quarter. Past that a batch waits 5 s, and then gets 429.
`vocabulary::puts_wait_while_the_words_that_are_yet_to_be_applied_may_fill_a_shard` failed before.

Shards now report their memory, which took protocol 10. Each gateway may always send one batch. [Many writers, and restarts,](many-writers-abort-a-small-shard.md) needed more.

## What failed
The shard was made to count the batches that wait in the log, at 50 times their size. But texts are compressed there, and these words took half a byte each.

At first batches waited in no order. A tester (a model) showed that one above the gateway's share was refused for as long as small puts went on.
They now wait in line, so a batch that waits also delays the gateway's texts for other partitions. The test is `a_batch_that_must_go_alone_is_saved_while_small_puts_go_on`.
