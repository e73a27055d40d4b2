# A short form in a colleague's check told of a walled case

## Found by
A tester, a model, which compared receipts of 1,200 random drafts before and after it filed two walled cases.

## How it showed
A draft had `Roe v. Ames, 400 U.S. at 61`, and no full citation. If there was no such case, a walled reader saw `name_differs` with the open case at page 50. If Roe was walled, the finding was withheld.

## Cause
Such a form means the last case that begins before its page, so which filing it names depends on the walled ones.

## Fix
Behind another wall, every short form with no full citation is withheld, and so is a hit that only such forms named.

## Test
The fifth draft of `walls::receipts::a_colleagues_check_does_not_tell_what_a_walled_filing_made_of_the_rest_of_the_draft`. It was not run without the fix. The case above was, as separate processes, and failed.

## Cost
Such a reader must check those forms herself. A walled filing that [shares an open one's citation](../second-look-at-walls.md#found) can still be told.
