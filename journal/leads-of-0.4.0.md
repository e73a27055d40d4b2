# Leads that nobody has followed

The models that tested 0.4.0's changes saw or reasoned out the following, and had no time to confirm it. None has a test, so none is among the known issues yet.

## Possible losses, leaks and wrong answers

- A veil that was exported from a lost history keeps its stamp. If it is imported after one partition has had the log step past it, it could hide a correction in another partition.

Seven earlier leads of this kind were followed, and all seven were real. Five are fixed, the rival log is fixed where a design can, and one is [a limit](seals-as-facts.md).

## Outages and messages

- A shard that followed two lost recoveries can be ahead of the next one in the log's own numbers, and may need another recovery.
- A put with no stamp, under a veil of its own revision, may get one needless 503 if the leader changes while it is on its way.
- A kept copy that meets a forced recovery, or lacks room, still waits to be replaced.
- Once, just after every node had restarted in the simulation, `/readyz` succeeded and a search with a limit of 1 s was refused as 2.9 s stale. Later commits passed, and no fix was aimed at it.
- With no majority, the status showed a running voter as `down`. After a batch is given up, the closure's message names other causes.
- Writes between sites 80 ms apart took 529 ms, against 387 before, in one run of a debug build on a busy machine.

## Gaps in the tests

- The simulated stories [miss four of twelve](simulated-stories.md) fixes that were taken out, and draw no restore.
- Nothing tests a leader's death while an erasure has filings reserved, or an erasure or a forced recovery during a resplit.
- The sixth rules for words were not tried on courts' own PDF files. Erasing on a full disk, the trainer's changes and the testers' own fixes have had no tester.
- The model behind [the recorded histories](outside-check.md) knows no veils, and fills memory when commit numbers jump. [This patch](history-model.patch) teaches it stamps. With seal rules, a run then fails eight checks, and those of staleness are not traced.
