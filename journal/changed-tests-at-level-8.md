# Tests that changed at level 8

A model that wrote none of them read the tests that changed since e40569fe (0.6.0), less those that the second looks judge. It ran nothing.

## Weaker

**`patches::no_field_goes_back_while_nodes_fail`.** Its assertions are stricter than 0.6.0's, which allowed `needs_stamp`. But it failed with a patch in `lost`,
and then its workload and retention were changed, [with the cause unknown](second-look-at-writers.md). It no longer guards a fresh client's first patch under faults,
or one whose first commit expires. The docs allow a loss after expiry. A fresh client's loss to a put that was confirmed before it began is in neither the contract nor the known issues.
- As strict: keep this test, and run it also with fresh clients and the usual 60 s. Allow `lost` only for a call that outlasted the retention.
  If a first patch still loses, mend that, or keep it as an expected failure and a known issue.

**`test_a_collapsed_pages_cursor_quotes_no_filing_that_was_sealed_after_the_first_page`**, in `test_hits.py`. At level 8 it is stricter: it expects no name at all.
But this program still gives readable cursors at level 7, and it no longer tests those. Nor does it show that `decoded` can find a name.
- As strict: also run the old assertion, `["Evans"]`, on the stored cluster of 0.6.0.

**The outside check excuses moves at level 7,** where a move hides nothing. `Judge.moves` asks the level for "must be hidden", but not for "may be".
So there a walled caller's receipt may withhold a moved filing (`citable.withheld`), and a repeat may differ (`repeatable.identical`, `less_sealed`). `left_out` passes over it too.
- As strict: excuse a move only if `True in hides_from_scores(record)`, and in `left_out` only with `statistics`.

**The outside check takes either level's scores for too long.** That `may_differ` no longer implies level 8's scores is right: the gateway adds the warning after it has scored,
and the contract asks only that a differing answer has it. Two answers without it are still compared bit for bit. But the `upgrade` event ends after `cluster.recover()`, not when `finish` returns.
Until then level 7's scores pass, no move need be hidden, and repeats of a text search that have the warning are not compared.
- As strict: end this allowance when `finish` returns, and for each gateway's later searches once it has given the warning.
- `tests/outside/README.md` still limits it to answers "with no `may_differ`".

## The rest

| Change | Verdict |
| --- | --- |
| Outside: text searches from two levels are not compared, as repeats or as pages | Follows from the contract. Each is still scored by its own level |
| Outside: `holds.listed` ignores `session` | As strict. The key is new, and only the answer to placing a hold has it. `session.returned` checks its value, but passes if it is absent |
| Outside: an upgrade is drawn once, and old disks are copied just before it | As strict. A second upgrade is impossible. Earlier seeds now draw other runs |
| Outside: hashes, and `missing.only_missing` | Follow from the contract. Both are stricter than their first forms at level 8 |
| `close_dialog` waits for a step with no `dialog` | As strict. Other steps now have a state, and the console itself tests this key |
| `no_trace.rs` gives each command an empty cache | As strict. No assertion changed, and none read the cache |
| `keys.rs`, `walls/reads.rs` | As strict. A shared set-up, a more exact match of a line, and new assertions |
| The simulation's operator speaks from the oldest level to the rehearsal's | As strict. It had that range before level 8 moved the rehearsal's oldest |
| The store's model | Stricter. It keeps level 7's statistics and gaps, and adds level 8's |
| `lagging_receipts.rs` | Stricter. It keeps its three cases. Its expected failure now releases in part, since the whole release passes |
| The tests of rotation and of the planner, and the store's other tests | As strict. Only helpers and new fields |

No other test lost an assertion, and none that passed became an expected failure.

## What was done

A second model, which had written none of these tests or their changes, made them as strict as they can rightly be, and ran them.

| Test | Now |
| --- | --- |
| `no_field_goes_back_while_nodes_fail` | It has 0.6.0's workload and retention, and allows no loss and no failure. That took [a fix](bugs/late-first-stamp-loses-patch.md). Its milder twin is gone |
| Level 7's cursors | `cursors.rs` runs the old assertion, `["Evans"]`, on the stored cluster of 0.6.0. The same function finds no name at level 8 |
| Moves at level 7 | They excuse no repeat and no `left_out`. The proposal was too strict for receipts: a new gateway withholds a moved hit before the level rises, as the changelog says, and a run showed six such |
| Either level's scores | Only until `finish` returns, and so do cursors that end. Not done for each gateway's first warning, since a later barrier may show less than an earlier one |
| `test_every_answer_that_shows_a_commit_advances_the_session`, as 32df91d0 changed it | The change was right, since a hold with no session may trail another client. But it compared one index, and let the session be anything higher. Now the session must equal the hold's three commits, and a hold with a session must reach it |

The outside check passed `proof-upgrade` from 0.6.0 so, and caught its seven planted lies. The larger `upgrade` was not run.

## The helper that ages a store

`aged_manifest` took a manifest's last byte for its rules for words. Version 6 has a field after that, so `a_shard_that_lacks_room_says_so_…` got a damaged store in place of an old one, and failed.
The helper now writes version 5. No assertion, limit or workload changed. It has had no second reader.
