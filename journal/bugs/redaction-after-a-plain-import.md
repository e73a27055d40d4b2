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

At first only the keyword index was asked, so a redaction of vectors at their own revision still exited with 0. The rule now holds in
each index that the input has content for. A redaction of text alone is also refused where a vector index has that revision or a
higher one, unless those vectors came with a redaction, since they may have been made from the old text.

## Test
`imports::a_redaction_is_refused_at_a_revision_that_a_plain_import_has_corrected` and
`a_redaction_is_refused_at_a_revision_whose_vectors_it_would_leave`. For the faults below,
`a_redaction_needs_to_write_only_to_the_indexes_that_it_has_content_for` and `a_redaction_seals_the_text_before_it_waits_for_a_lagging_vector_index`.

## Cost
A redaction that is repeated from another machine, or after a plain import, needs a higher revision. Each id is read in all three
indexes, and the input is read once more. If the input brings vectors too, only the first eight batches' texts go ahead of a lagging index.

## What failed
The first check of the vector indexes took a session from an empty write for each 2,000 filings. An independent test showed that
this needed the roles to write vectors, and waited out a lag each time with nothing sealed. Now one status gives the commits. Under
lag the check runs beside the writing of the texts, and only vectors wait for it. The cache notes apart that a text left no vectors,
or the repeat of a redaction that had failed in that check would pass.

Asking only whether the lower revisions are sealed was considered. It passes when a revision that was itself a redaction is
corrected in place. The cluster keeps no list of the texts that one revision has had, so it can't answer alone. For the same
reason a repeat does not notice another writer that replaced the redacted text at its revision and then put it back.
