# One conditional write

## The problem

A keyword batch went through two retry loops, one inside the other, and the leader had two checks for conflicts.

| | Asked the shards | The leader kept | Turned a write away for |
| --- | --- | --- | --- |
| Stamps | What the index holds under each revision | Each document's winning put, in up to 52 MB | Other content under the same revision |
| Seals | Veils, doubts, held texts and drafts, in several calls | Every put and seal of the last commits, in up to 64 MB | Any later version of a filing that it would seal |

Once a cluster had had a seal by filter, a keyword batch also got 503 while one of its shards was down, since its verdict needed the look-up.

## Options

| Option | Result |
| --- | --- |
| One check, "no put of these filings since this commit" | Not built. A stamped correction would be turned away by the draft that it is meant to replace, and every retry by its own first copy. Both would then wait for shards, which writes must not need |
| Keep both checks behind one loop | Not needed, once [no rule deletes](rules-withhold.md). A verdict reads nothing of the filing, so it can't be overtaken |
| **Keep the check on revisions, and delete the other** | Chosen |

## The design

[One loop](../crates/cluster/gateway/src/ingest/conditional.rs) asks the shards one question, [decides](../crates/cluster/gateway/src/ingest/precedence.rs) without I/O, and submits. The leader turns the write
away if the rules have changed, or if one of its revisions has other content since the commit that it names. What the leader found is the input of the next decision.

The question is empty for a batch with a recent stamp in a cluster without rules. With rules it also asks what withholds each filing, but only for the answer. If that fails, the batch is saved, and its puts are `unchecked`.

A write that changes a row which it has read needs nothing more from the leader. It names the commit of its read as `known_through`, and is turned away for any other content of that revision since.

## A wrong answer that it ends

A put without a stamp that meets other content is refused with 409. If the shards lag, that content may have been replaced by the very correction of which the put is a copy. The gateway looked again
at the newest commit, but took a failure of that look for a confirmation. It now answers 503.

No speed was measured. The change was made to delete code.
