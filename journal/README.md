# The design journal

Each entry has a problem, the options that were tried, their numbers, and what failed. It is true of the code of its day; [the docs](../docs/architecture.md) state the present.
A `.patch` beside an entry is code that was tried and not kept, and may no longer apply. The authors, testers and readers that the entries mention were all language models.

Every entry is listed below by subject. Start with the first six. The bugs have [their own index, by cause](bugs/README.md).

## The design

- [Order apart from data](order-apart-from-data.md)
- [A view is a number, not a set of files](view-is-a-number.md)
- [Intersect before the top k](intersect-before-top-k.md)
- [An answer is a function of the query and three numbers](same-bits.md)
- [Sealing does not wait for the view](seal-barrier.md)
- [Lag and staleness](lag-and-staleness.md)
- [What the map's group saves, and what it only hears](cluster-map.md)
- [Postcard, not tagged fields](message-encoding.md)

## Seals and rules

- [Rules withhold, and people seal](rules-withhold.md)
- [What the store keeps of seals, once rules only withhold](facts-in-the-store.md)
- [Seals that travel](seals-that-travel.md)
- [Restores, imports and audit logs as one union](restoring-by-union.md)
- [Lifted rules and other spellings; receipts in a view that lags](lifted-rules-and-spellings.md)
- [Seal rules are indexed by interval](rules-by-interval.md)
- [Searches during a mass seal](mass-seals.md)
- [Old tombstones leave the segments](cold-tombstones.md)
- [Gaps for every cut](gaps-for-every-cut.md)
- [A released text is listed as withheld while its shards are down](released-text-in-an-outage.md)

## Earlier designs of seals

- [Seal rules, and seals across a restore](seal-rules.md)
- [Veils in the store](veils-in-the-store.md)
- [Seals by filter are a set of facts](seals-as-facts.md)
- [Seals without guesses](seals-without-guesses.md)
- [An erasure removes a veiled row and leaves the veil](erasure-leaves-the-veil.md)

## Erasure, receipts, holds and backups

- [Erasure: make sealed rows into garbage, through the log](erasure.md)
- [Erasing on a disk that can't hold a file twice](parking-a-file.md)
- [Receipts: the answer travels with the citation](receipts.md)
- [Holds: records of changes, and a share for each key](hold-records.md)
- [Backup: rows, and seals that follow](backup.md)

## Walls and shares

- [Walls](walls.md)
- [Fair shares of search time](fair-shares.md)
- [Take hidden rows out of the statistics by segment](uncounted-rows.md)
- [Limits of walls and seals: what was tried](limits-of-walls-and-seals.md)

## Corrections and patches

- [Stamps order the puts of one revision](stamps.md)
- [One conditional write](one-conditional-write.md)
- [The leader keeps apart two puts whose order is in doubt](rivals-at-the-leader.md)
- [The voters date a batch that has no stamp](dating-by-voters.md)
- [Patches, and following the keyword index](patches-and-followers.md)
- [One rule for stamps and outcomes](one-rule-for-stamps.md)
- [Puts that name their start](puts-that-name-their-start.md)

## Upgrades

- [One level, and one migration](one-level.md)
- [Upgrades with no stop](upgrades-with-no-stop.md)
- [Changing what Raft stores](raft-formats.md)
- [Old filings move to new rules for words by themselves](resplitting.md)
- [Opening level 8](level-8.md)

## Lost disks and voters

- [Voter recovery](voter-recovery.md)
- [Restarting a voter while a zone is down](restart-without-a-zone.md)
- [Old disks without a witness can't be noticed](old-disks-without-a-witness.md)
- [Commit numbers that jump](commit-numbers-that-jump.md)
- [Shards and copies that return from a lost history](strays.md)
- [One fence for forced recovery](the-fence.md)
- [Five faults of the log nodes](log-node-faults.md)
- [Keeping the log for a replica that is away](log-archive.md)
- [Copies follow their disks, and return to their zones](copies-follow-disks.md)
- [Damage under a mapping](damage-under-a-mapping.md)
- [A lender that filled its disk, and a disk that hangs](lending-and-hung-disks.md)
- [A shard's reserve, and shortages that pass](a-reserve-for-todays-seals.md)
- [A no outweighs a yes](a-no-outweighs-a-yes.md)
- [Refilling from all peers](refill-from-all-peers.md)

## Reading legal text

- [Broken words, citations and other services' syntax](words-and-citations.md)
- [One grammar for citations and case names](citation-grammar.md)
- [Text from PDF files: the sixth rules for words](text-from-pdf-files.md)
- [Numbers that match whole](whole-numbers.md)
- [Plurals](plurals.md)
- [A counted name means its case](names-that-mean-their-case.md)
- [Who speaks in a passage, and whose page it is](parts-and-reporters.md)

## Research

- [The legal ranking](legal-ranking.md)
- [Checking a brief, and following citations](checking-a-brief.md)
- [Counting every match](counting-every-match.md)
- [Listing what is new](what-is-new.md)
- [Filters compare what values say](what-filters-mean.md)
- [A filter alone, and zeros that mislead](filters-alone-and-false-zeros.md)
- [The same documents left out, however the cluster is split](left-out-across-a-split.md)
- [A check that fails closed](a-check-that-fails-closed.md)
- [How many true quotations a check finds](true-quotations.md)

## Import and models

- [Import is exact, or refuses](import-exact-or-refused.md)
- [Import takes only styles that it knows](harmless-styles.md)
- [Reading PDF and Word files](reading-pdf-files.md)
- [From a file of opinions to three stages](text-to-vectors.md)
- [Labels over the words of a scan](labels-over-ocr.md)

## The keyword stage

- [Finding the keyword top k](keyword-search.md)
- [BM25 statistics at any retained commit](keyword-statistics.md)
- [Keyword search for real text: sweeping sketches](keyword-sketches.md)
- [Sketches in the files](stored-sketches.md)
- [What a keyword sweep costs, and why it stays a sweep](keyword-sweep-costs.md)
- [What a plain keyword search pays besides its sweep](keyword-fixed-costs.md)
- [Tiles: sweeping only the rows that a filter can pass](keyword-tiles.md)
- [Coarse cells, and a sweep by rows](keyword-coarse-cells.md)
- [Pasted paragraphs: 8% cheaper, where we wanted half](keyword-paragraphs.md)
- [The dearest searches, and a cursor's later pages](keyword-tail.md)
- [The keyword stage without AVX-512](keyword-without-avx-512.md)
- [Near-duplicates in the keyword stage](keyword-crowds.md)
- [Plain words: 6-10% cheaper, where we wanted a quarter](keyword-fewer-steps.md)

## Phrases and connectors

- [Phrases and connectors: candidates once, positions last](conditions-once.md)
- [Roots counted as writes arrive, and few rows kept as lists](roots-and-seeks.md)
- [Phrases and connectors: allow for marks where they lie](routes-through-positions.md)
- [Conditions: a glance before the sieve, and a floor that gained nothing](glances-and-floors.md)
- [Citations back near their cost, and a shorter tail for connectors](crowded-conditions.md)
- [A tenth off conditions, not a quarter](conditions-plateau.md)

## The dense stage

- [Inverted cells, not a graph, for the dense index](cells-not-graphs.md)
- [Training codebooks, and how far to probe](codebook-training.md)
- [The first codebook during a bulk load](first-move.md)
- [Finding vectors that the codebook never saw, and knowing when to stop](strays-and-yield.md)
- [One dense stopping rule for the cluster](one-dense-rule.md)
- [Two juries, and tolerance by nearness](dense-juries.md)
- [Making the dense stage cheaper](dense-sketches.md)
- [Reading fewer dense rows: a second cell for each](second-cells.md)
- [A table of cells, and a rule that lets it be a cache](cell-table.md)
- [Cards, and exact dense searches among few matches](cards.md)
- [Filtered dense search](filtered-dense-search.md)
- [The dense stage's long tail: filters, listed rows and wide vectors](dense-long-tail.md)
- [The dense stage against the speed of memory](dense-roofline.md)
- [What is left in the dense stage](dense-stage-costs.md)
- [An opening, and prefetches that are dropped](dense-opening.md)
- [The largest searches, and recall where the nearest cells are empty](largest-searches-and-empty-cells.md)
- [Wide rows that trained the codebook](dense-wide-recall.md)
- [Crowds in the dense stage, and what is left of its steady cost](dense-crowds.md)

## The token stage, and the rest of a search

- [Reranking and fetching](tokens-and-hits.md)
- [Reranking while gathering, or in a round of its own](where-to-rerank.md)
- [Token bits](token-bits.md)
- [The rest of a search](the-rest-of-a-search.md)
- [Beside the scans: snippets, buffers, waves and busy cores](beside-the-scans.md)
- [Scouts](scouts.md)

## Queues, routing and overload

- [Batches at a fixed pace, and one load signal](batches.md)
- [Waves, shedding and connections at the gateway](waves-and-shedding.md)
- [One queue for searches](one-queue.md)
- [Where a search waits](routing-and-queues.md)
- [Idle cores beside a queue](idle-cores.md)
- [Where the idle quarter was](herds.md)
- [Searching after a loss](after-a-loss.md)
- [Spells in which p99 passed the goal at half of capacity](slow-spells.md)
- [A guaranteed but capped share of the CPU for applying writes](apply-share.md)
- [Pacing writes on the search link](write-pacing.md)
- [Upkeep outranks searches by its backlog](upkeep-by-backlog.md)
- [Upkeep gives way, and other shares of a shard's cores](upkeep-gives-way.md)
- [A slow replica was worse than a dead one](slow-replicas.md)
- [One slow machine, and every write](one-slow-machine.md)
- [A starved leader](a-starved-leader.md)
- [Why one gateway did the shedding](even-refusals.md)

## Writes and merges

- [Stalls, bursts and the cost of a write](write-path.md)
- [Applying and merging writes on a shard](applying-writes.md)
- [Each replica indexes for itself](shipping-words.md)
- [What a keyword write costs, and short lists](short-lists.md)
- [The bytes of a write](bytes-of-a-write.md)
- [The cost of a write](cost-of-a-write.md)
- [A cheaper write](a-cheaper-write.md)
- [What a write costs, again](half-a-write.md)
- [Cheaper loops for writes](cheaper-loops.md)
- [Merging by demand](merging-by-demand.md)
- [Staying level in little room](staying-level.md)
- [What bounds a bulk load](bulk-loading.md)
- [Searches right after a bulk load](fresh-load.md)

## Memory and files

- [Memory, and data larger than it](memory.md)
- [A smaller heap](a-smaller-heap.md)
- [Where a shard's memory goes, and large blocks](large-blocks.md)
- [A hundred bytes fewer for each filing](fewer-bytes.md)
- [Data larger than memory, and stray page-ins](larger-than-memory.md)
- [A trickle of page-ins](a-trickle-of-page-ins.md)
- [A guard that trusts](a-trusting-guard.md)
- [Whole filings from disk](whole-filings-from-disk.md)
- [Opening a store](opening.md)

## Scale

- [Where the time goes on 64 cores](where-the-time-goes.md)
- [Laying out 64 cores](sixty-four-cores.md)
- [Sharing 64 cores among the roles](sharing-64-cores.md)
- [What the stages' gains came to on 64 cores](legal-searches-on-64-cores.md)
- [A rate that lasts on 64 cores](lasting-on-64-cores.md)
- [Does any node's work grow with the cluster?](growth.md)
- [Runs on many machines](growth-runs.md)
- [Live splits](live-splits.md)
- [Growing to 400 million documents](400-million.md)
- [What the 64 cores are asked at level 8](questions-for-64-cores-at-level-8.md)

## Workloads and past figures

- [A workload that does not flatter](real-text-workload.md)
- [The baseline](baseline.md)
- [Comparing with other engines](peers.md)
- [Timing the other shapes again](other-shapes.md)
- [Two hours under steady load](soak.md)
- [Speed figures up to 2dc3b9e](earlier-figures.md)
- [0.2.0 against 0.1.0](figures-against-0.1.0.md)
- [Speed figures of d65d08c](figures-of-d65d08c.md)
- [Speed figures of 0.2.0 and 0.3.0](figures-of-0.2.0-and-0.3.0.md)
- [What the corrections of 0.3.0 cost](cost-of-the-corrections.md)
- [Figures against 0.3.0 and Qdrant](figures-against-0.3.0.md)
- [What the new seals, stamps and words cost](figures-of-81beebf.md)
- [What the corrections of 0.5.0 cost](cost-of-0.5.0.md)
- [The six flags of 0.6.0's long runs](six-flags.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)

## Ways of testing

- [Simulating the whole cluster](simulation.md)
- [Mishaps in the simulation](simulated-mishaps.md)
- [Simulating the stories of seals and corrections](simulated-stories.md)
- [Checking the promises from outside](checking-from-outside.md)
- [One outside check, and what it found](outside-check.md)
- [The time that the tests take](test-time.md)
- [A CI that fails only for faults](a-steady-ci.md)
- [A guided build gave wrong answers](guided-build-fault.md)

## What was checked

- [The outside check of 0.6.0](outside-check-of-0.6.0.md)
- [New seeds of 0.6.0](seeds-of-0.6.0.md)
- [What has been checked of 0.6.0](checks-of-0.6.0.md)
- [A second look at CI and at the speed work](outside-checks-of-the-speed-work.md)
- [Testing walls, smaller files, scouts and the new ways of feeding](testing-walls-and-smaller-files.md)
- [Testing upkeep, lending, the faster stages and the last fixes](testing-upkeep-and-lending.md)
- [What was checked of 0.5.0](checks-of-0.5.0.md)
- [Fault runs up to 2dc3b9e](fault-runs.md)
- [Do the tests of the known faults fail on 2dc3b9e?](tests-against-the-release.md)
- [Tests that changed with the new seals, the fence and the new words](changed-tests-of-0.6.0.md)
- [Tests that 0.5.0 changed](changed-tests-of-0.5.0.md)
- [Existing tests that changed](changed-tests.md)
- [A second look at the console, the audit log and settling](second-look-at-the-console-and-audits.md)
- [A second look at the check of briefs](second-look-at-briefs.md)
- [A second look at the readers of PDF and Word files](second-look-at-import.md)
- [A second look at the fence, the zones and the upgrade to level 8](second-look-at-the-fence-and-level-8.md)
- [A second look at walls](second-look-at-walls.md)
- [The scripts of earlier bugs, at level 8](earlier-scripts-at-level-8.md)
- [A second look at backups and queued erasures](second-look-at-backups.md)
- [A second look at gaps, staleness and pacing](second-look-at-stalls.md)
- [A second look at the writers](second-look-at-writers.md)
- [Tests that changed at level 8](changed-tests-at-level-8.md)
- [Where the bugs stand at level 8](state-at-level-8.md)
- [A second look at the faster keyword and dense stages](second-look-at-faster-stages.md)
- [A second look at refills, starved leaders, shedding and the benchmark's ties](second-look-at-refills-and-shedding.md)
- [A second look at stamps](second-look-at-stamps.md)
- [A second look at the gaps, redactions and hidden rows' counts](second-look-at-the-shard.md)
- [What the gaps cost writes and searches](what-the-gaps-cost.md)

## Suspicions

- [Leads on the seals of 0.6.0](leads-of-0.6.0.md)
- [Leads that nobody has followed, at 0.5.0](leads-of-0.5.0.md)
- [Leads that nobody has followed](leads-of-0.4.0.md)
- [Leads that did not show](leads-that-did-not-show.md)
