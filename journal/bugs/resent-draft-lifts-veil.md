# An earlier put that was sent again made a veiled filing public

**Found by** a tester (a model), with `resent_draft_lifts_veil` and `announced_replay_lifts_veil`.

**How it showed.** A filing was moved into a sealed docket under its own revision, and veiled. Its writer sent the earlier put again with a new stamp, and the text was shown. An old watermark made no difference.

**Cause.** Any higher stamp without the matched values counted as a correction.

**Fix.** Each keyword row carries the digests of the other contents that its revision has had, and a veil takes them over as its *drafts*. A put that repeats one is stored under a doubt.
So is every put past a veil whose drafts are unknown. They are unknown for a row or a veil of 0.4.0, past 16 edits of one revision, and if a lagging index had yet to apply one when a rule made the veil.
A draft that arrives after its veil, with its own low stamp, is added to them. Watermarks play no part.

One bit for each row, which says that there were earlier contents, would do too. But drafts expire after a minute, so nearly every filing that was ever edited would then wait for an admin.

**Drafts that were never stored.** A put that lost to a higher stamp, or to a later put of its own batch, left no row and so no digest. It passed a later veil, as `unstored_draft_passes_veil` showed.
Its batch now saves a note of its digest. One that its own batch replaced gets a note without, which makes the drafts unknown, since a writer that never raises revisions would add notes without end.
At first no note had a digest. The simulated stories showed that a late copy of a stored draft then withheld the next correction.

**Notes by the index.** Gateways made those notes, and so missed the puts that they did not look up: the `unchecked` ones, and those with `only_if_newer`. Noting all of those would have taken memory for every put of an outage or an import.
So the shard notes a put when it loses, and only if its content is new. A retry leaves nothing, but costs one comparison with the held text. A filing has about 32 notes at most.
A veil's commit repeats its filing's notes, which takes them to audit logs and followers. `a_draft_that_lost_unchecked_does_not_pass_a_later_veil`, `yielding_draft_passes_veil` and `unstored_note_is_not_audited` failed before.

**What stays.** The cluster can't know a draft that it was never sent, such as one that a client replaced within one call.

**Tests.** The simulation's `resent_drafts`, and the store's `drafts`.

**Cost.** Up to 2 bytes for each keyword row, and 16 for each edit that keeps its revision. A batch that is veiled makes one more call to the leader and one to the shards.
