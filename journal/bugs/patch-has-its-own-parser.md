# `patch` stored names and values otherwise than import

## Found by
A tester, a model, on e40569fe.

## How it showed
After a sheet was imported, `--set Matter=M-7` added a second field, `--set restricted=TRUE` stored text, and `--unset SSN` removed nothing. A docket of 20 digits was rounded. Each succeeded, and left a filing outside its wall or rule.
`--where` passed over withheld matches in silence, so they showed outside their wall once released.

## Cause
The command had its own parser, and listed only the matches that are shown.

## Fix
Its values go through import's parser, and it takes import's `--type`. A name with capitals becomes import's spelling if the library has only that. Always lowering it would have broken libraries whose writers use `caseName`.
The gateway refuses any client's patch of a name that the filing has in another spelling. `--where` names the withheld matches and fails.

## Test
`patches::the_command_reads_names_and_values_as_import_does_and_names_the_withheld_matches`, and `another_spelling_of_a_fields_name_is_refused_unless_it_replaces_that` in the gateway.

## Cost
Up to two searches for each name with capitals, and three lists for `--where` in place of one. A value that import refuses, such as `4/3/2019`, now needs `--type`.
