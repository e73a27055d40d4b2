# Deletes that were copied from the audit log sealed other ids

## Found by
An independent test of the operator's tools.

## How it showed
After a restore, the runbook repeats deletes from the audit log. An id with a combining accent, a no-break space, Thai vowels, a quote or a backslash was
logged as `"Pen\u{303}a"`. `tidemark seal` sealed that spelling, and the filing was shown once the cluster opened.

## Cause
Ids were written in Rust's Debug form, which no command reads. Filters were exact JSON, but could hold U+0085 and U+2028, at which some readers end a line.

## Fix
An id is a JSON string, so ordinary text stands as it is. One that still needs an escape is followed by its `key:…`, which `seal` takes even if the id has a NUL.
One function escapes line breaks, controls and changes of direction in every event of a gateway, in JSON's way.

## Test
`audit::deletes_and_rules_are_repeated_by_what_the_log_says`.

## Cost
An id with an escape is listed twice. Whoever also seals its escaped spelling seals one more id, which is unlikely to exist.

## What failed
Nothing was tried in vain. Listing only the key would have broken the promise that every delete is listed by id.

## A long filter
An independent test of the fix saw a rule's event of 41 kB. That is no bug. The manual promises further events for lists of deletes and for past seals, and no
length of line, and the event holds the whole filter. If a collector cuts it, what is left is not JSON, so `seal --filter` refuses it and makes no other rule.
