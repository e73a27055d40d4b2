# A second import made a lifted rule again

## Found by
An independent test of the operator's tools.

## How it showed
After an import, a rule was lifted on both clusters. `seals import --caught-up` of the same file, as the first import advises, made it again,
and sealed the docket's public filings.

## Cause
The import made every rule of the file, which did not say how old each was.

## Fix
Version 3 of the file dates its rules. The gateway refuses one that it has lifted since, and the import fails, naming it. A rule of an older file is refused after any lift.

## Test
`seal_rules::an_import_makes_a_rule_that_was_lifted_here_only_if_it_is_newer`.

## Cost
Earlier releases can't read the new files. The test compares two clusters' clocks, so it errs if they differ by more than the time between a rule's making and its lifting.

## What failed
Refusing every rule that was ever lifted would drop one that the old cluster has made again.
