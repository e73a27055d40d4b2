# `import --redact` left the old text after a plain import of the same file

## Found by
An independent test of the clients.

## How it showed
A cleaned text was imported at the revision of the original, and then again with `--redact`. That exited with 0, and a hold and a
receipt went on showing the original, in 4 runs of 4.

## Cause
A redaction seals the revisions below its own. So that it could be repeated, the check passed an equal revision whenever the
cluster had the same text, whoever had put it there and whatever it had replaced.

## Fix
An equal revision passes only if this machine's cache says that the very same redaction passed the check before, and the lower
revisions are sealed. An import of text without `--redact` empties that record.

## Test
`imports::a_redaction_is_refused_at_a_revision_that_a_plain_import_has_corrected`.

## Cost
A redaction that is repeated from another machine, or after a plain import, needs a higher revision.

## What failed
Asking only whether the lower revisions are sealed was considered. It passes when a revision that was itself a redaction is
corrected in place. The cluster keeps no list of the texts that one revision has had, so it can't answer alone. For the same
reason a repeat does not notice another writer that replaced the redacted text at its revision and then put it back.
