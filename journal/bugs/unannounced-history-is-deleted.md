# A rule deleted a public filing whose history came unannounced

**Found by** the design of 0.4.0, which listed it as a limit.

**How it showed.** A filing left a docket before its rule was made. A backfill delivered both revisions, outside a refill and with no watermark. The filing was deleted for ever.

**Cause.** A batch without a watermark was taken to be as current as the slowest writer that sends one, or as current if none does.

**Fix.** A rule deletes only if the batch's own watermark has passed it, which is the writer's word that every earlier edit is delivered. Any other match is veiled under a
[quiet doubt](../../crates/base/core/src/doubt.rs). That has no id, is in no list or count, and spares no vectors from an erasure, until it hides something that the veil does not.

| Tried or weighed | Why it went |
| --- | --- |
| An ordinary doubt | Every filing in a sealed docket waited for an admin, and the Python writer raised `Withheld` for it |
| A delete through the revision, with a trace | It loses a correction under that revision, and leaves the vectors of later ones readable |
| No delete even with a watermark | A true watermark leaves nothing in doubt, and a tombstone takes far less memory |

**What stays.** Outside a refill, an ended seal shows such history: `tests/bugs/open/ended_seal_shows_unannounced_history.py`. The put is the same as a new filing's, and showing those is the purpose of `--through` and of a lift.

**Test.** `unannounced_history_is_deleted.py` and `unannounced_match_needs_no_admin.py` in `tests/bugs/fixed`.

**Cost.** Each such put leaves a veil and a doubt in a shard's memory, and its batch makes one more call to the leader and one to the shards. If an erasure comes first, the filing's vectors must be delivered again.
