# A time that could not be read counted as midnight

## Found by
An independent test of the code's assumptions, and apart from it one modelled on reports against other search engines.

## How it showed
`2019-04-02 3:15 PM` was imported with no word, found by "before 01:00", sorted before 08:00, and missed by a seal of all from 07:00.

## Cause
Any text with a day, a space and a digit counted as a date. When its time then failed to parse, filters and sorting fell back to the bare day. A
zone's name with no offset was ignored.

## Fix
A time is absent, known or unknown. An unknown one matches bounds that are days, and bounds that are times only from three days away, which no zone
can bridge. Nearer than that it is in doubt. It sorts as text, and import refuses it as it does other local dates.

## Test
`doubts.rs::a_time_that_cannot_be_read_is_never_midnight` and `values_sort_by_what_they_say`.

## Cost
Held searches with such values replay with the corrected reading.

## What failed
Calling every time that failed to parse unknown would have refused `9999-12-31T23:59:59`, a common stand-in for "never", which lies past the library's
last instant. Times are now compared as civil times in UTC.

An independent test of the fix found two faults. Refusing a bound with a zone's name made every list of rules unreadable if one old rule had such a bound, so
only new filters are refused. And the margin of three days stopped at the calendar's end, which put 9999-12-31 on the wrong side of a time on that day.
