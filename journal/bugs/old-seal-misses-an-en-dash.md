# A rule that ended before 0.6.0 missed the plain spelling of its own value

## Found by
The outside check, and it was listed as a limit.

## How it showed
A rule for `99–43179`, with an en dash, had ended under 0.5.0. A receipt or a backup then showed a filing of `99-43179`.

## Cause
Only a hash of the rule's own spelling was kept. A row offered its plain form and its capitals to that hash, and no others.

## Fix
A row also offers each word capitalised, all three forms with en dashes, and a decimal with one more zero.
No list can be whole. A value of 20 letters has a million cases, and a rule for a day matches any date that can't be read. The hash does not even tell the field, so the only safe guess would withhold every filing.

## Test
`an_earlier_releases_hashes_match_the_likeliest_other_spellings`, in the core.

## Cost
Only in a cluster with an ended rule: up to four more hashes for each text value of a keyword put. It was not timed.
