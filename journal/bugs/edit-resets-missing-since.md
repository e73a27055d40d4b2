# Each edit made a missing filing look newly missing

## Found by

An independent test that judged a loaded cluster's history by an exact model.

## How it showed

Revision 1 of a filing was sealed through the token index, and revisions 2, 3 and so on went to the other two. After 13.7 s without the filing, a search
with `max_staleness_ms: 3000` was answered, with a `staleness_ms` of 1,086. Under load with no fault, `missing_since` was too late in
1,012 of 17,607 stages.

## Cause

A version knew two times: that of the first put of its run, and its own. Once the first was sealed it fell back on its own, which each edit renews.
A late delete in the index itself lost the times in between too. The naive model in the store's tests had copied this rule, so it agreed.

## Fix

A version carries the time of each revision in its run, and a view takes the first that is unsealed. A revision that every index had reached by its oldest
readable commit can never be that one, so it is joined to the first; a filing whose edits go to all three indexes keeps nothing more. "Oldest" is
by the manifests, since a restart makes earlier commits readable again.

The list stops at 32. Then the two that are closest for their age are joined under the earlier time, but never across the present seal. So staleness
is never too low, and is too high only if a seal arrives for a revision more than 32 back which some index never passed.

Segments have format version 2, with a section for these times. A row of version 1 lacks them, so its earlier revisions count as having come with its first. Times that
0.2.0 dropped at a late delete can't be had back.

## Test

`missing_since.rs` in the store's tests: 300 edits with restarts after a seal in one index, a late seal at every place among 32 revisions, and a bound on the error
among 200. The model now keeps every arrival, so the random histories check the promise itself. All four fail with the old rule.

## Cost

The format. About five bytes of memory and disk for each edit that another index has not had, up to 32 a version. Such an entry is kept on the heap. Opening takes 80 bytes a row, up from 64.

## What failed

Two designs were dropped before any code. Keeping the first time when it is sealed is never too low, but makes every redaction of an old filing look years late.
Keeping every time is exact, but grows without end for a filing whose edits need no new vectors.

A later check of a record showed that the error was not confined to seals over 32 revisions back. After 70 edits, a seal 17 back was dated one edit too early,
because the arrivals that were joined could be among the last 32. Now those are never joined, and up to 32 older ones are kept besides. That doubles the most that a version
keeps, and changes no format. Arrivals that an earlier version joined stay so. The test is `a_seal_among_the_last_32_of_many_revisions_is_dated_exactly`.
