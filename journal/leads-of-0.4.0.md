# Leads that nobody has followed

The models that tested 0.4.0's changes saw or reasoned out the following, and had no time to confirm it. None has a test, so none is among the known issues yet.

## Possible losses, leaks and wrong answers

- Vectors that a writer puts with `only_if_newer` during a restore, before their removal arrives, make the store drop that removal. A late stamped copy of the same revision could then replace them.
- After a restored cluster opens, a writer that starts late and replays a veiled draft does not close it again, as it would under an ended seal. docs/seals.md counts that draft as a correction.
- A shard that rejoins with commit numbers above a recovery's may pass over the writes since that recovery, and the next forced recovery may not tell the admin to go back that far.
- Screening compares a put's unlifted stamp with a partition's lifted ones. After two lost recoveries, a delayed put that matches a rule may be taken for a late copy, and leave no veil.
- A retired parent's disk that returns after a forced recovery hands nothing over.
- While one index holds next to nothing, a stage's count of documents left out can differ with the number of partitions. Hits and scores do not.
- A veil that an earlier release exported lists no recoveries, and is judged by its stamp alone.

Follow these soon. Of sixteen earlier leads of this kind, fifteen were real. The other was that pages after a seal keep the first page's ranking, which the promise on cursors requires.

## Outages and messages

- In story seed 72930, one of 2,000, an erasure waited over 240 s for the log after both replicas of a partition had moved to new addresses. `needed_to_trim` may count the dead addresses' zones for a day.
- After a split, `tidemark up --partitions` takes only the first number of partitions, and `status` shows a warning for each shard that was reassigned.
- A restore now stays closed while a veil covers a filing's latest revision. If the writers send no watermarks, it stays so even after they have corrected that filing, until `tidemark open`.
  The script `replay_seals_forever`, which never opens it, therefore gives no verdict.
- An unreadable last copy of a parked file may keep its host from ever being `ready`.
- A gateway that stalls for a second may refuse unstamped corrections for the next one.
- While one keyword writer is behind the last import or restore, any writer's new filing in a docket with an ended seal closes the cluster, and again after each `tidemark open`. A backfill could lock analysts out for days.
- Over a thin link, a shard asks further voters for records that are already on their way. For 510 kB of deletes it was sent 869 to 1,219 kB, so `thin_links::a_restarted_shard_gets_the_deletes_that_it_missed` is near its limit.
  Holding that back while any voter's reply is arriving did not help.
- The cold store's filters grow by 0.46 GB of memory a day on a shard at full rate. `seals import --audit-log` keeps all its deletes in memory.
- A put with no stamp, under a veil of its own revision, may get one needless 503 if the leader changes while it is on its way.
- A kept copy that meets a forced recovery, or lacks room, still waits to be replaced.
- Once, just after every node had restarted in the simulation, `/readyz` succeeded and a search with a limit of 1 s was refused as 2.9 s stale. Later commits passed, and no fix was aimed at it.
- With no majority, the status showed a running voter as `down`. After a batch is given up, the closure's message names other causes.
- Writes between sites 80 ms apart took 529 ms, against 387 before, in one run of a debug build on a busy machine.
- `memory::a_rush_for_long_pages…` failed once, at 810 MB against its 800. In eight runs at once, 2a2edf87's shard peaked at 501 to 831 MB, and this version's at 408 to 481. The tail is not traced.

## Speed

- [The runs on 64 cores](sharing-64-cores.md) say where a search's CPU goes. A write is no cheaper than it was; its largest lines are the cell table's upkeep and splitting dying texts again.
- One dense rule for the cluster costs 9% on real text and 32% on the stand-in, at two partitions. Gathering costs four times as much at 32 partitions as at 2, against a goal of three. Floors are not built.
- A shard allocates about 590 bytes a document, and holds more; the aim is 450. `MIMALLOC_PURGE_DELAY=-1` keeps 97% of its heap in huge pages, not 55-64%.
- In a store of 5 million short texts, connectors' p99 was up to twice as high under writes as at rest.
- Cards don't exist above 64 dimensions. 384 took 2.8 ms on 2 million vectors, and 1,024 are untimed.
- A gateway that needs more than one thread takes about a tenth more CPU than it did. The final thresholds for switching were not timed on a quiet machine.
- A merge of tiled keyword rows goes to and fro in its inputs' texts, which may hurt when memory is short.
- After a restart, a field's first search builds its index of words and can't be stopped. That took 30 ms for 64,068 titles.
- The legal ranking takes 62% more CPU than a plain search, against a goal of 15%.
- `scripts/package` has not been run from end to end with profile-guided optimisation.

## Gaps in the tests

- Comparing answers with an earlier release's, on real opinions littered with page headers and footnotes, found a wrong answer that no property test had. That comparison is not in the suite.
- Packed versions in segments, the one gate for reads and the allocator's cache have had no tester. Nor has a partition of over 400,000 rows.
- Splits have had no tester with zones, full disks, forced recoveries or real text, and no real one has had a hold under a trained codebook. The simulated chain of `since` searches has run with one seed.
- Python's tests of `collapse` page with no hold and a timeout of 2 s. They failed in 4 of 12 runs at a load of 500.
- The stories' ending delivers all vectors again after an erasure, so it can't see vectors that were wrongly lost.
- The simulated stories [miss four of twelve](simulated-stories.md) fixes that were taken out, and draw no restore.
- Nothing tests a leader's death while an erasure has filings reserved, or an erasure or a forced recovery during a resplit.
- The sixth rules for words were not tried on courts' own PDF files. Erasing on a full disk, the trainer's changes and the testers' own fixes have had no tester.
- The model behind [the recorded histories](outside-check.md) knows no veils, and fills memory when commit numbers jump. [This patch](history-model.patch) teaches it stamps. With seal rules, a run then fails eight checks, and those of staleness are not traced.
