# Changing what Raft stores

**Problem.** Commands and snapshots are postcard, which has no field tags, and had no version. The only way to add a field was to
append it and read any decoding error as "absent". That hid real errors, and could not add a field to a nested type, such as a hold's owner.

| Option | Verdict |
| --- | --- |
| Raise the version of the Raft files | Not built. Entries also travel between nodes and into newer files, so the version must go with each. |
| A tagged encoding | Not built. The old bytes would still need a reader, and ticks full of deletes would grow. |
| Rewrite the logs on upgrade | Not built. Replicas would have to agree on rewritten entries, and a crash half way needs its own recovery. |
| A number on each command and snapshot, and frozen copies of the old types | Chosen. It costs three bytes. |

Old bytes can begin with any byte, since a snapshot starts with a commit number. The mark is `80 00`, a zero in two bytes, which
postcard never writes. Decoding is not enough for replay: the rule for watermarks changed, so a tick also says which rules it was
proposed under. A sample written by the old code checks every hash.
