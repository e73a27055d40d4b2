# Leads that nobody has followed

The models that tested 0.4.0's changes saw or reasoned out the following, and had no time to confirm it. None has a test, so none is among the known issues yet.

## Possible losses, leaks and wrong answers

- After a restore without `--seals-from`, a correction that keeps its revision and matches an ended order may stay hidden.
- A replica that has not applied a draft's replacement may still return the sealed draft's vectors to a read under a hold.
- A correction that comes just after an erasure is told so only for the last 100,000 converted filings, unless it waits to be searchable.
- Under pauses, 2 of 3,902 corrections without a stamp lost to an abandoned draft. 0.3.0 lost none. The cause is not proved.
- Cursors carry the log's own numbers, so the jumps that expose a lost session do not guard them.
- A node with an empty folder, or one that was long away, can still join a rival log that was forced on a former voter.
- A few searches under holds of 0.1.0 and 0.2.0 now fill their lists exactly, which could displace an unsealed hit.

## Outages and messages

- Repeated restarts of the log held an erasure in `expiring` for 337 s.
- A kept copy that meets a forced recovery, or lacks room, still waits to be replaced.
- Once, just after every node had restarted in the simulation, `/readyz` succeeded and a search with a limit of 1 s was refused as 2.9 s stale. Later commits passed, and no fix was aimed at it.
- With no majority, the status showed a running voter as `down`. After a batch is given up, the closure's message names other causes.
- Writes between sites 80 ms apart took 529 ms, against 387 before, in one run of a debug build on a busy machine.

## Gaps in the tests

- The simulated stories [miss four of twelve](simulated-stories.md) fixes that were taken out, and draw no restore.
- Nothing tests a leader's death while an erasure has filings reserved, or an erasure or a forced recovery during a resplit.
- The sixth rules for words were not tried on courts' own PDF files. Erasing on a full disk, the trainer's changes and the testers' own fixes have had no tester.
- The model behind [the recorded histories](outside-check.md) knows no veils, and fills memory when commit numbers jump. [This patch](history-model.patch) teaches it stamps. With seal rules, a run then fails eight checks, and those of staleness are not traced.
