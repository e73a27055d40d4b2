# A mistaken rule kept hits out of receipts that nobody could release

## Found by
The model that added whole releases to receipts, as what that left open.

## How it showed
A filing had left a docket over a minute before a rule on that docket was made by mistake. Older receipts withheld it for good. So they did a patched filing that had first been released with plain `--public`.

## Cause
A receipt tests its own copy of the fields against later rules, and only a filing's whole release excused it. Neither filing had an open doubt, so neither could be listed or released.

## Fix
`seals settle --rule RULE --public --whole` also releases the rule itself, once that is lifted. The release is an ordinary one under a key made of the rule's id, so no format changes, and backups, exports and audit logs carry it. A receipt looks it up only for a hit that a lifted rule matches.
The earlier test expected a lift alone to do this. That would show a sealed draft whenever its docket reopened, so the test now makes the release, and requires that a lift alone shows nothing.

## Test
`walls::receipts::a_rule_that_is_lifted_and_released_whole_leaves_older_receipts_as_they_were`. It was seen to fail without the fix.

## Cost
A receipt that a lifted rule takes a hit from now waits for an index that lags, or gets 503, since the release may be in the lag. A gateway of 0.6.0 goes on withholding such a hit.
