# A smaller heap

## The problem

A shard with ten million real-text documents held 730-820 bytes a document that can't be paged out, and [paged](sharing-64-cores.md#thirty-minutes-at-3500-a-second) on a machine of 32 GB.
Four minutes after a load, one had 7.4 GB. Of that, 4.2 GB was in mimalloc's arenas, and only a third of those was in huge pages. The table of cells lay there.

## The table of cells

Two replicas of 2.5 million documents ran side by side under 10,000 writes/s an index. The one with slabs, packed records and fewer earlier tags held 2,303 MB, against 2,439, although it also had the trainer.
