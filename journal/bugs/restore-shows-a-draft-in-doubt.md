# A restore showed a draft that a later import had put in doubt

**Found by** a developer, a model, on real processes, in variants of a tester's case.

**How it showed.** A backup had a draft, its cluster imported another's seals, and a restore showed the draft.

| Case | Cause | Fix |
| --- | --- | --- |
| The draft had been redacted, and had expired before an ended seal was imported | The import could not find it. Without the old cluster to ask, the restore took a match of an imported seal for public | The restore's last look doubts it. A text that was cleared or found public is shown |
| The draft was doubted for a value, and its redaction was found public | A follower that came after the log was trimmed copied only the open doubts | It copies the settled ones too, without their ids. Those that were settled before the backup are not restored |

**Test.** `restore_misses_imported_seal` and `late_follower_misses_settled_doubt`, in `tests/bugs/fixed`.

**Cost.** A shard's inventory lists settled doubts. An admin may have more filings to settle after the restore of a lost cluster.
