# Acknowledged batches of new words aborted a shard at every start

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Three gateways each saved one batch of 4 million new words for a shard with 2 GiB. It aborted on an allocation, eight starts in a row.

**Cause.** Each gateway bounded the text that waits for a shard, but let a batch of any size go alone until words took an eighth of the memory.

**Fix.** A batch with more text than the gateway's share has its distinct words counted first, and gets 413 if they are over that share. Ordinary text repeats its words, so large batches of it go as before.

**Test.** `no_gateway_saves_a_batch_with_more_distinct_words_than_its_share`.

**Cost.** Such a batch is unpacked and split into words once more, off the threads that serve searches. With 32 GB shards and up to eight gateways, no batch is that large.
