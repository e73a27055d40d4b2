# Staying level in little room

**Problem.** A shard of ten million real documents had 32 GB of memory and 24 GB of disk, and [did not last half an hour](sharing-64-cores.md#thirty-minutes-at-3500-a-second).
Its files fitted. What did not fit was two merges of over a gigabyte at once, beside the log's batches and the spare pages.
