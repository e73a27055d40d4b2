# The design journal

Each entry has a problem, the options that were tried, their numbers, and what failed. It is true of the code of its day; [the docs](../docs/architecture.md) state the present.
A `.patch` beside an entry is code that was tried and not kept, and may no longer apply. The authors, testers and readers that the entries mention were all language models.

These are places to start:

| Topic | Entries |
| --- | --- |
| The design | [Six decisions](../docs/architecture.md#six-decisions) |
| Seals and corrections | [Rules withhold](rules-withhold.md), [one conditional write](one-conditional-write.md), [seals as facts](seals-as-facts.md), [a design without guesses](seals-without-guesses.md), [seals that travel](seals-that-travel.md), [stamps](stamps.md), [erasure](erasure.md), [receipts](receipts.md), [lifted rules](lifted-rules-and-spellings.md), [leads that were followed](leads-of-0.6.0.md) |
| Upgrades | [One level, and one migration](one-level.md), [no stop](upgrades-with-no-stop.md) |
| Lost disks and voters | [Voter recovery](voter-recovery.md), [old disks](old-disks-without-a-witness.md), [lost histories](strays.md), [the fence](the-fence.md) |
| Overload and failures | [Fair shares](fair-shares.md), [after a loss](after-a-loss.md), [the disk's reserve](a-reserve-for-todays-seals.md), [herds](herds.md), [upkeep gives way](upkeep-gives-way.md), [lending and hung disks](lending-and-hung-disks.md), [mass seals](mass-seals.md) |
| The keyword stage | [Search](keyword-search.md), [sketches](keyword-sketches.md), [conditions](conditions-once.md), [the dearest searches](keyword-tail.md), [crowded conditions](crowded-conditions.md), [coarse cells](keyword-coarse-cells.md) |
| The dense stage | [Cells, not graphs](cells-not-graphs.md), [one rule](one-dense-rule.md), [juries](dense-juries.md), [the table of cells](cell-table.md), [the roofline](dense-roofline.md), [an opening](dense-opening.md) |
| Writes and memory | [The cost of a write](cost-of-a-write.md), [a cheaper one](a-cheaper-write.md), [a guard that trusts](a-trusting-guard.md), [beside the scans](beside-the-scans.md), [the heap](a-smaller-heap.md), [staying level](staying-level.md), [fewer bytes](fewer-bytes.md), [a write's cost again](half-a-write.md) |
| Research | [Checking a brief](checking-a-brief.md), [names](names-that-mean-their-case.md), [whole numbers](whole-numbers.md) |
| Feeding and access | [PDF and Word files](reading-pdf-files.md), [patches and followers](patches-and-followers.md), [walls](walls.md) |
| Scale | [Where the time goes](where-the-time-goes.md), [scouts](scouts.md), [whole filings from disk](whole-filings-from-disk.md), [64 cores](lasting-on-64-cores.md), [splits](live-splits.md), [400 million documents](400-million.md) |
| Testing | [Checks of 0.6.0](checks-of-0.6.0.md), testers on [the speed work](outside-checks-of-the-speed-work.md), [walls and smaller files](testing-walls-and-smaller-files.md) and [upkeep and lending](testing-upkeep-and-lending.md), [the simulation](simulation.md), [the outside check](outside-check.md), [changed tests](changed-tests.md), [checks of 0.5.0](checks-of-0.5.0.md), [those of 0.5.0](changed-tests-of-0.5.0.md), [bugs and their causes](bugs) |
