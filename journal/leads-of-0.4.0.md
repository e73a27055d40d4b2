# Leads that nobody has followed

The models that tested 0.4.0's changes saw or reasoned out the following, and had no time to confirm it. None has a test, so none is among the known issues yet.

## Possible losses, leaks and wrong answers

- An imported veil from a lost history that had restarted or been recovered may hide a correction that more knowledge would spare: after old disks on all voters, or when a veil that no list places is imported again after a further restart.
  It shows nothing sealed, and sending the correction again mends it. See [the reasoning](bugs/stamps-from-the-future.md).

Follow such leads soon. Of 23 earlier ones, 21 were real or hid a real fault.

## Outages and messages

- A gateway that stalls for a second may refuse unstamped corrections for the next one.
- Over a thin link, a shard asks further voters for records that are already on their way. For 510 kB of deletes it was sent 869 to 1,219 kB, so `thin_links::a_restarted_shard_gets_the_deletes_that_it_missed` is near its limit.
  Holding that back while any voter's reply is arriving did not help.
- The cold store's filters grow by 0.46 GB of memory a day on a shard at full rate. `seals import --audit-log` keeps all its deletes in memory.
- A put with no stamp, under a veil of its own revision, may get one needless 503 if the leader changes while it is on its way.
- A kept copy that lacks room for a rewrite still waits to be replaced.
- Two shards that each owe a kept copy's handover and an erasure, and are the only replicas of each other's former partitions, may wait for each other until a third is ready.
- One shard logged that its keyword manifest was missing, and recovered. It was probably a child that had been killed during its copy.
- Once, just after every node had restarted in the simulation, `/readyz` succeeded and a search with a limit of 1 s was refused as 2.9 s stale. Later commits passed, and no fix was aimed at it.
- With no majority, the status showed a running voter as `down`. After a batch is given up, the closure's message names other causes.
- Writes between sites 80 ms apart took 529 ms, against 387 before, in one run of a debug build on a busy machine.
- While `restored-backup` counts as a writer, watermarks can't open the cluster; `accept-backup` or `open` does.
- While a partition has no replica, an import of a corrected veil fails before its page's rules are saved, and must be repeated.
- Until a replaced zone's nodes are forgotten, the status counts that zone among those wanted.
- Each seen once: a 503 for a put straight after a forced recovery; an unstamped batch refused seven times after its gateway paused; and, on a starved machine, restarted gateways that overstated an old commit's staleness by up to 3.2 s.

## Speed

- [The runs on 64 cores](lasting-on-64-cores.md) say where the CPU goes, and which hard cases miss. Searches that aim at 50,000 near-duplicates cost three times a calm one, with a tail of 2 s.
- The dearest searches have connectors and [about 100,000 candidates](keyword-tail.md). One cluster's p99 passed 1 s as cursors got deeper, which a page's CPU does not explain.
- The dense audit has [no recall to spare](dense-stage-costs.md). One run of 25 s on 200,000 documents, with one check of each kind, missed the condition on recall and overlap; it was not traced.
- One dense rule for the cluster costs 9% on real text and 32% on the stand-in, at two partitions. Gathering costs four times as much at 32 partitions as at 2, against a goal of three. Floors are not built.
- At [400 million](400-million.md), a few of the stand-in's phrases took up to 1.9 s of their 2 s. Waves are 40 ms apart from 16 partitions on, which is 18 ms of a search's 67. An idle shard takes 0.04 of a core.
- A shard holds about 600 bytes a document; the aim is 450. Evictions are steered only where the file system caches in huge pages, and a page-in still makes searches verify their reads again.
- Cards don't exist above 64 dimensions. 384 took 2.8 ms on 2 million vectors, and 1,024 are untimed.
- A gateway that needs more than one thread takes about a tenth more CPU than it did. The final thresholds for switching were not timed on a quiet machine.
- A merge of tiled keyword rows goes to and fro in its inputs' texts, which may hurt when memory is short.
- After a restart, a field's first search builds its index of words and can't be stopped. That took 30 ms for 64,068 titles.
- The legal ranking takes 37% more CPU than a plain search of 100 hits, and 53% more with 10, against a goal of 15%.
- `scripts/package` has not been run from end to end with profile-guided optimisation.

## Gaps in the tests

- Comparing answers with an earlier release's, on real opinions littered with page headers and footnotes, found a wrong answer that no property test had. That comparison is not in the suite.
- Packed versions in segments, the one gate for reads and the allocator's cache have had no tester. Nor has a partition of over 400,000 rows.
- Python's tests of `collapse` page with no hold and a timeout of 2 s. They failed in 4 of 12 runs at a load of 500.
- The [simulated stories](simulated-stories.md) draw no restore.
- No fault, backup or erasure has run above 90 million documents.
- Lifted stamps have no test in the look for rivals, or in the closing for replays.
- Nothing tests a leader's death while an erasure has filings reserved, or an erasure or a forced recovery during a resplit.
- The sixth rules for words were not tried on courts' own PDF files. Erasing on a full disk, the trainer's changes and the testers' own fixes have had no tester.
