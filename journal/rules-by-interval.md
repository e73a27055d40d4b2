# Seal rules are indexed by interval

## The problem
A gateway tests every keyword put against the seal rules. Rules that list values were indexed by those values, but a rule with only ranges was tried on every put.
So was each of many rules that shared one court and differed in a range. With 10,000 of them, one core could test about 200 puts a second.

## The design
Every value has a few *points*, one for each way in which a filter can read it: its spelling, a number, a day, or text. Every condition has *spans* on the same line.
A rule is listed under the condition whose spans overlap the fewest others, in a sorted array that serves as an interval tree. The index only picks candidates, and each filter
still decides for itself, so a span may be too wide but never too narrow. A test compares the index with trying every filter, over all pairs of about 30 awkward values as bounds.

## Measured
This is the gateway's CPU time for each put, in batches of 100, under rules such as `case` from 10n to 10n+5. No put matched. The machine was busy.

| Program | No rules | 10,000 rules, three runs |
| --- | --- | --- |
| 0.3.0, release build | 0.018 ms | 5.25, 5.18 and 5.10 ms |
| This change, unoptimised build | 0.050 ms | 0.062, 0.060 and 0.065 ms |

The builds differ, so compare within a row.

## Rejected, by argument alone
| Option | Why not |
| --- | --- |
| One tree for each type of range, beside the map of values | Four structures, and no common measure by which to choose a rule's most selective condition |
| Keys of a fixed width | Codes such as `district-court-cv-000123` share a long prefix, and would all collide |
