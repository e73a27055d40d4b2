# A second look at stamps

A tester, a model, read [puts that name their start](puts-that-name-their-start.md) and the fixes of handovers, lists, `encode` and `erase --wait`, and tried them on separate processes.

## What was found
Both came with the change to stamps, and both are fixed.

- [A newer import's text kept an older import's vectors](bugs/newer-import-keeps-older-vectors.md).
- [On a slow link, a correction lost to a draft from before it began](bugs/slow-link-loses-correction.md).

## What held
- Four Python writers and `import -` corrected their own and shared filings for 70 s, while nodes were killed and paused: about 650 puts a run. It ran at level 8, at level 7, and with new clients on 0.6.0. No correction was undone, no replaced text came back, and a writer that was alone never lost. With 0.6.0's clients on new nodes, its `import` undid one correction during an outage, as it takes its stamp late.
- `GET …/stamp` was never too high across restarts of the log, the gateway or both, and refuses bad input.
- An erasure that began before, with or after the handover of a sealed text left that text in no file.
- `encode` made the right vectors after a correction with a patch, a text that was set back, an edit, a restart and a lost bookmark.
- Searches take the lists' sessions after a restart, and 0.6.0's commands read those lists.
- The count of `erase --wait` after a restart was only read. No way to a false 0 was seen.

## The limits
| Limit | Verdict |
| --- | --- |
| A correction within 0.5 s of a put's start can be replaced | It can be narrowed but not closed: the start is known only to a round trip |
| `stamp` without `first_stamp` replaces a later correction | It follows from the contract |
| After the log and the gateway were both down, a late stamp is too early | Seen, by 17 commits and more. Only wall clocks could tell, and the loss is reported |
| An older import's vectors stay | It was not beyond a fix. It remains, and is reported, for a key that may not read and for writers that feed one index each |

## Changed tests
| Test | Verdict |
| --- | --- |
| `no_field_goes_back_while_nodes_fail` | Stricter than 0.6.0's, which allowed a refusal. Its deleted twin checked nothing more |
| `test_a_late_stamp_is_set_back_by_…` | It follows from the new limit, and keeps a case that is on time |
| `with_no_bookmark_of_its_cluster_…` | As strict. The count follows from the fix, and its last part still renews 40 filings |
| The client's mock, and the 42 routes | They follow from the new route |
| The cursors, the sessions and the outside check | Each is stricter than before. They were read, not run |

## Leads
- After a text has been changed and set back, each later patch has it encoded again, since the same vectors count as no new ones. That only costs time.
- `encode` sends no `first_stamp`. So its vectors of an old text can replace those of an import that began earlier, until its next round. This is from reading.
- A handover looks for an erasure, and then saves its sealed text. An erasure that begins in between, while that shard is paused, may miss the text. This is from reading.
- A `first_stamp` from the future is taken for puts, and then guards nothing.
- The tests of `tidemark-client` don't compile by themselves, since only other crates turn on tokio's `test-util`.
