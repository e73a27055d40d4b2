# `import --redact` of one file of a folder redacted nothing

## Found by
An independent test of the clients.

## How it showed
A folder gave the id `24-1138/complaint.txt`. The cleaned file, named alone, got the id `complaint.txt`. The command exited with
0, and searches showed both texts, in 3 runs of 3.

## Cause
The check skipped ids that the cluster did not hold. Had another filing owned the short id, it would have been sealed for good,
with only a warning afterwards.

## Fix
A redaction is refused if the keyword index has neither held nor deleted the id. A text file's redaction is also refused, until
`--replace`, if the held text is not known to come from that file. Rows of vectors alone are now compared too.

## Test
`imports::a_redaction_is_refused_under_an_unknown_id_and_under_another_filings`.

## Cost
To redact a filing that has yet to arrive takes `tidemark seal ID --through N` first. A cleaned copy in another folder takes
`--replace`.

## What failed
Nothing else was tried.
