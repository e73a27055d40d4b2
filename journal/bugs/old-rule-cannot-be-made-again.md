# A rule of an earlier release could not be made again

## Found by
A review of the stricter bounds for filters.

## How it showed
A stored or imported rule had a range such as from a date to `now`. Its own `seal … --forever` got 400, so that could neither finish its sweep nor end its time as an imported rule.

## Cause
The listing and the rule's making both checked the filter as a new one.

## Fix
A filter that is a standing rule's is not checked again.

## Test
`seal_rules::an_imported_rule_can_be_made_again_though_a_new_filter_may_not_have_its_bound`.

## Cost
None.

## What failed
Nothing else was tried.
