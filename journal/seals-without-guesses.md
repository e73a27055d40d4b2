# Seals without guesses

**This design is not in the product. It was [built and held back](seals-built-and-held-back.md).** The walk-throughs and costs are reasoned. It replaces the section
"What no design can do" of [seals as facts](seals-as-facts.md), whose proofs show only that a cluster can't *accept* a put and be right.

## The problem

Today a cluster must show, veil or delete each put at once and for good. Where it can't know which is right, it guesses.

| Guess | From | Wrong guesses have |
| --- | --- | --- |
| A writer is replaying history | Watermarks, and three times in the sequencer | Deleted public filings, shown sealed ones, and closed the cluster |
| A put past a veil is a correction | Its stamp, or the exporter's word that there was one | Shown drafts, and hidden corrections |
| Which of two puts came later | When their bytes reached a socket | Undone redactions |

Three things replace them: a state that can be undone, a switch that only an admin moves, and one look-up before every batch.

## A doubt

```rust
struct Doubt { key: DocKey, nonce: u64, id: Option<String>, through: Revision, cause: Cause, if_sealed: Sealing }
enum Cause { Rule(OrderId), EndedSeal(OrderId), Value(OrderId), EarlierText, ImportedVeil, UnknownOutcome }
enum Sealing { Delete(Revision), Veil(Veil) }
struct Settled { key: DocKey, nonce: u64, public: Option<Digest> }
```

A doubt hides its filing's revisions up to `through` from searches, reads, holds and receipts. **Puts under it are stored as usual**, so nothing has to be delivered
again. No erasure touches them, and the filing is not missing. `Digest` is 16 bytes of BLAKE3 over a row's text and fields.

Both facts travel in keyword records and only accumulate, as veils do. A doubt binds from the view's `seals`, and its settlement from the view's `at`. So at fixed commits
later seals still only take filings away, which cursors and the cache of gone rows rely on. A hold from before a settlement goes without the filing. A receipt gets its hit back.

| Who | Sees or does |
| --- | --- |
| The writer | `withheld` names each put under a doubt, with its cause. Python's writer and `tidemark import` report it, and deliver the rest |
| An admin | `GET /v1/doubts` and `tidemark seals doubts` list them. `tidemark status` and a metric count them, with an alert |
| An admin | `POST /v1/doubts/settle`, or `tidemark seals settle ID… --public` or `--sealed`. It names nonces, so a late copy settles no later doubt |

`--sealed` saves `if_sealed` in the commit of the settlement. `--public` notes the held row's digest, and a put with that digest raises no doubt of the same cause again. Both carry
a `Look`, so they are refused if the filing has been put since the admin's listing. `tidemark erase` names the doubts that it left.

## Refilling

The keyword sequencer has `refilling: Option<Timestamp>`. A restore, a forced recovery and an import of a new order set it. `tidemark seals caught-up` clears it, and so do
`accept-backup` and `accept-loss`. The call names the time, so a late copy ends no later refill. Each change alters the `RulesVersion`, so every put is screened under the
state in which it lands. It closes nothing. The cluster is closed only while a restore runs or seals may be lost.

A rule is the same whoever made it. For a put that would win:

| The put matches | Usually | While refilling, or if its own watermark is from before the order |
| --- | --- | --- |
| A rule, with a new revision | Deleted for ever | Doubt, over all revisions |
| A rule, under the held revision | Veiled, during the sweep too | The same |
| A rule, by a value in doubt | Doubt, through its revision | The same |
| An ended seal, up to its `through` | Shown | While refilling only: doubt, through its revision |

A watermark can thus only turn a delete into a doubt, and only for its own batch. A sweep while refilling makes doubts where it would delete for ever. The second row needs
sweeps to list a veiled filing whose latest version matches, which ends the rule that timing decides between a delete and a veil.

## Passing a veil

A veil gains `drafts: Option<Vec<Digest>>`, the earlier puts of its own revision. It is `None` if there may be one that can no longer be read. For that, a keyword row gains one bit:
it replaced other content of its revision. Rows of earlier formats count as having it set.

A higher revision passes a veil, as today. A put of the veiled revision without the matched values is shown if `drafts` is known and lacks its digest. Otherwise it gets a doubt.
So a docket that was wrong from the first is corrected as now, and a filing that goes back to its earlier text waits for an admin.

## Vectors

A veil hides vectors only while no public text uses them, so a view that pairs old vectors with a new text scores a sealed draft. These were weighed:

| Rule | Why not |
| --- | --- |
| Hide vectors that the replica knows to be replaced | Replicas that lag would answer otherwise |
| The same, up to a watermark that the view carries | A hold loses a corrected filing at its next ordinary edit, and needs replicas that are current |
| Compare the indexes' commit times | Clocks can be wrong, and a lagging index would hide corrections |
| Refuse commits that were never pinned together | No node knows which were, and the API lets a caller mix them |
| Delete the revision once all three indexes have passed it | It fails for a correction under the same revision |

So it must be a fact in the log: `VectorVeil { key, index, through: PutVersion }`, in keyword records. It seals those vectors for good, in every view.
The keyword leader asks one replica of each partition, every second, for the vectors of veiled revisions that have been replaced and have no such fact. It saves one if they were replaced before there was a
public text, or by a revision no higher than that text's first. It saves at most one for each veil and index, so the correction's own vectors stay. A sweep ends only after such a round.

A read with `at` then gives every vector that no `VectorVeil` covers, if the filing has a public text now. An erasure removes only vectors that one covers. For a veiled filing with no correction,
it first saves one over the vectors that the veil's own look-up found, under a `Look`. Later vectors are left until the next erasure, and are named.

## Imports

An export gains `Shown { key, revision, digest }` for each public row whose filing has a veil or matches an ended seal. An import never compares another history's stamps with its own.

| It imports | Sealed | Shown | Doubt |
| --- | --- | --- | --- |
| A veil | Lower revisions, and its own with the matched values or a draft's digest | Higher revisions, and a row that is `Shown` | Any other readable row of its revision |
| An ended seal | Replaced matches, which holds may keep | A row that is `Shown` | Any other match |
| A rule's or sweep's delete from an audit log, with no outcome | | | The filing, unless it is deleted already |
| A lift | | | The import names the doubts under that rule |

The importer sweeps for ended seals by hashing each segment's distinct values, once for the whole file. The command exits with 1 if it made or named a doubt, after saving everything.
A receipt of another cluster withholds a match unless its cited put is the one shown.

## Order

Every batch with puts, to any index, looks its filings up at what the shards have applied, while it is being stored. It carries that `Look`. The leader turns it away only if
one of its own revisions has been put since with another digest, or if one of its filings has been veiled or doubted since.

| The index has this revision with | Put without `stamp` | With a higher stamp | With an equal or lower one |
| --- | --- | --- | --- |
| Nothing, or the same content | Saved | Saved | Saved |
| Other content, or a veil or removal | 409 `needs_stamp`, naming the op | Saved | 200, and always in `superseded` |

A put without `stamp` gets that of its look-up's barrier. Of two puts of one revision in one tick, the leader turns the second away. A handover goes through the same table, and yields to
other content that came after the recovery. A request that makes a rule whose filter has had a lift needs `land_within`, and so does one for an erasure.

The upgrade step: a program that corrects under the same revision must send `stamp`. One that only raises revisions, or retries, sees no change.

The cost is one round trip to the shards for each batch, and a live replica of each partition that it touches. Today that is needed only after 10 s. The leader's memory of changes becomes a map, with a digest, in all three indexes.
Measure the write rate before deleting anything.

## What is deleted

| Today | Where |
| --- | --- |
| `catching_up_to`, `refilled_since`, `is_refill_unconfirmed`, `Closure::CatchingUp`, `shown_through`, and new uses of `AwaitWriters` and `ImportEnds` | The sequencer's `door.rs`, `read_terms.rs`, `book.rs` |
| `Replay`, `writers_are_behind`, `is_own` in verdicts, `may_be_replaced`, `Look::unswept` | `verdict.rs`, `screen.rs`, `sweep.rs` |
| Closing and reopening for replays | The gateway's `replays.rs` and `reopening.rs`, the restore's `may_show_replays`, the erasure's wait for writers |
| `is_uncorrected`, `recoveries`, `widened`, `put_back`, `may_lack_correction` | `transfer.rs`, `seal_transfer.rs` |
| Dating arrivals, and rivals | The gateway's `http/dating.rs` and `ingest/{arrival,bounds,pulse,rivals}.rs`, `barrier/dating.rs`, `recent_puts.rs`, `Arrival` |

Four kinds of refill state become one, two kinds of rule become one, and three closures become two. A filing gains one state.

## Formats and migration

| Format | Change | Older data |
| --- | --- | --- |
| Record | A new `Tail` variant with doubts, settlements, vector veils and veils with `drafts` | Its bytes and hashes stay |
| Sequencer | `refilling`; `Action::Refill` and `CaughtUp`; a new `Rules` value | `refilling` starts as `refilled_since`, and a wait for writers ends. Old ticks replay by their own rules |
| Keyword segment | A list for each new fact, and the row's bit | The lists are empty |
| Veil | `drafts` | An old veil keeps the corrections that it shows. For later puts it has `None` |
| Backup, seals file, audit log | The new facts; `Shown` in files | With no `Shown`, each row in question is a doubt. An uncorrected veil is no longer widened |
| Protocol | Digests in `Submit`; doubts in `Standing`; `ListDoubts`; `List` by hashed filters | |

A cluster that was ever restored or imported into is refilling after the upgrade, until an admin runs `caught-up`. `tidemark status` says so.

## The known cases

| Script in `tests/bugs` | What then happens |
| --- | --- |
| `announced_replay_lifts_veil`, `resent_draft_lifts_veil` | The put has a draft's digest, so it is a doubt. Watermarks play no part |
| `resent_history_is_deleted` | The watermark is from before the rule. Both revisions are stored under a doubt, and `--public` shows the second |
| `equal_stamp_loses_silently` | The redaction's writer finds it in `superseded`, without waiting |
| `late_unstamped_copy` | The redaction needs a stamp. The late copy then gets 409 |
| `erasure_takes_corrected_vectors` | The new vectors are above those that the veil found, so they stay |
| `read_at_withholds_public_vectors` | No `VectorVeil` covers the new vector, so the read gives it |
| `hold_gives_veiled_vectors` | Revision 2 replaced the vectors, so the sweep ends with them sealed in every view |
| `uncorrected_veil_not_widened`, `imported_veil_shows_draft` | The importer's row is not `Shown`. It is a doubt, or sealed if the exporter had it as a draft |
| `import_hides_correction` | The correction came after the export, so it is a doubt. The import fails and names it |
| `replay_shows_sealed_revision` | The cluster is refilling until an admin's word, so the match is a doubt. The next revision is shown |
| `restored_rule_lets_edit_through` | `accept-backup` has ended the refill, so the rule deletes |
| `hold_outlives_imported_seal` | The import's sweep veils the held row |
| `late_lift_loses_filing` | The filing is a doubt, which the import of the lift names |
| `restore_beats_early_stamp` | Its special case goes, since every loser is reported |

A move no longer has its rules made again on the new cluster, so an imported lift ends them. Where an operator did make one again, the import fails and names it.

**What stays.** On a cluster that is not refilling, history with no watermark counts as new, and a rule deletes it. An admin who plans a backfill runs `tidemark seals refill` first.
Making every match a doubt would end that too, but no sealed filing would then be erased without an admin.

## The work

Part 1 comes first, and is tried on the stories before the others begin. Parts 2 to 6 share no file.

| Part | Files | Done when |
| --- | --- | --- |
| 1. Facts and verdicts | `base/core`'s veils and records, `base/seals`, `base/wire`, `base/api`, `index/requests` | The stories have steps to settle and catch up, and every case above. Random histories never show a sealed put or delete a public one |
| 2. Store | `index/store`, `cluster/shard` | Its model has doubts and vector veils, through merges, restarts and splits |
| 3. Log | `cluster/log`, `cluster/consensus` | Stored clusters open. Erasures use vector veils. Dating and rivals are gone |
| 4. Writes | The gateway's `ingest`, `http/{dating,connection,server}.rs`, `routes/write.rs`, `seals/{screen,doubts}.rs` | The table of order holds in the simulation, and the write rate is measured |
| 5. Imports and restores | The rest of the gateway's `seals`, `routes/seal_transfer.rs`, `http/seals.rs`, `tools/backup` | No put closes a cluster |
| 6. Tools | `tools/{cli,client,import,check}`, `python`, `tests/outside`, `docs` | The judges have no exception for vectors or unstamped puts |

Order (parts 3 and 4) can land alone. Doubts must land before the guesses about replays are deleted.
