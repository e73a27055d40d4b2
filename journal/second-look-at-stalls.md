# A second look at gaps, staleness and pacing

A tester, a model, read these fixes and tried them on real processes.

## What held

| Tried | Result |
| --- | --- |
| About 300 random histories of puts and deletes, half with doubts, releases and patches, and some with waivers, restarts and holds that outlived a retention of 2 s. Each replica was asked alone at 40 views | They agreed on `missing_since`, `left_out`, hits, `changes` and the missing lists |
| Those at level 7, with one replica of 0.6.0 | The same |
| `missing_since` in those with no doubts, against a model of promise 5, also across an upgrade | All 16,000 were exact |
| Warnings for a walled caller, with filings that were moved, patched, sealed or withheld, also under a hold | They named nothing hidden. Nor did a refusal for a walled filing's edit |
| A stream of rules beside puts, at level 8 and in four mixes with 0.6.0 | Every put was saved within 1.7 s, and withheld exactly if a rule matched |
| 30 MB of real opinions, in one batch and by `import`, with 8 gateways and a shard of 1 GiB | Both loaded |
| Single seals beside 12 streams of 10,000 deletes, with the only shard paused | Each took under 0.3 s |
| A limit of 1 s under load, with one of three replicas paused for 3 s at a time, after the fix below | All 622 were answered |

The pacing of deletes under lag, and the shares of memory and time, were only read. A waiting batch of deletes holds no room that a single seal needs.

## What was found

[One trailing replica got searches with a tight limit refused](bugs/trailing-replica-refuses-tight-limits.md).

## The changed tests

| Test | Verdict |
| --- | --- |
| `sim/vocabulary.rs` | It follows from the new 413, and has the same assertions |
| `sim/lag.rs` | As strict: a fix must now pass three lengths of step |
| `gaps/tests.rs` | Stricter on the whole. Its check of waivers had dropped the filings whose joined arrivals may have come after the waiver, and has them again |
| `tests/outside/staleness.py` | `missing.only_missing` allowed edits even where the keyword index has a watermark, as it does in that check. It no longer does. `most_missing` follows from promise 5, though it also allows for edits at level 7 |

## Leads

- A text that is waived for lacking one edit is stale by no later one until it catches up. The manual says so, but an admin may not expect it.
- A waiver's time is compared with the earliest date of a lacking edit. After more than 64 edits of one filing that date may be too early, so a waiver with a past time may cover too much.
- Names of fields are counted by their words for the 413, so many names that are made of few words may pass it.
- The outside check's keyword fleet always sends watermarks, and no check there fails if staleness misses an edit.
