# A late draft undid its correction, and a tie lost in silence

## Found by
Testers, who are models, reading the limits in the docs.

## How it showed
- A proxy's late copy of a draft without `stamp` brought back a name that had been redacted.
- A redaction with its draft's stamp got a plain 200, and was dropped.
- A stamped draft could beat a correction without a stamp that had lain unread in a gateway.

## Cause
A put without a stamp was ordered by [when it reached a socket](../rivals-at-the-leader.md), which says nothing of when it was written. And only a batch that waited to be searchable was told that it had lost.

## Fix
A put without a stamp never changes a held revision, and every put that loses to other content is [refused or reported](../../docs/api.md#corrections-and-stamps).
The leader remembers its recent puts, and the shards know the rest: see [a write](../../docs/internals/gateway.md#a-write). The dating of requests is gone from the sockets, the barrier and the leader.

| Option | Why not. All were judged on paper |
| --- | --- |
| Refuse a batch whose shards can't be asked | A writer of new filings would be stopped by every outage. Its put is saved with stamp 0 and listed in `unchecked` |
| Stamp 0 for every put without a stamp | An abandoned draft with a stamp, a restore or a handover would replace it |
| A commit of its own for each taker of a stamp | An index could serve only 50 empty writes a second, and writers share stamps among batches anyway. A tie is reported instead |
| 409 for any other vector | A fleet whose retry has slightly other floats would be stuck. Within a cosine of 0.99 the put is only reported. It changes nothing on either side of that line |

## What remains
- While its shards are down, and the leader does not remember the held put, a correction that loses is in `unchecked` and not in `superseded`. A new revision that was unchecked has stamp 0, so any stamped put replaces it.
- Say that a late draft without a stamp lands just after its correction took a stamp, and most voters then lose that commit. The correction is confirmed, and a shard may hand the draft over later. This is only reasoned.

## Test
`corrections::precedence` and the rest of `corrections` in the simulation, and the scripts `late_unstamped_copy` and `equal_stamp_loses_silently` in `tests/bugs/fixed`.
`tidemark check` and the outside check now send late copies without stamps too.

## Cost
A program that corrects under one revision must send `stamp`. A batch without one waits for a barrier and, once the leader has forgotten anything, for a look-up in the shards.
A retry that only the leader recognises is stored twice, and its first copy stays in the log until it expires. Each index's leader keeps up to 52 MB.
