# Citations as courts print them were searched as loose words

## Found by
An independent test of searches, on real opinions.

## How it showed
`12 How. 299` matched 1,098 of 2,000 opinions, of which 6 cite it, and `23 (b) (3)` matched 1,475 for 7. `42 U.S.C. §§ 1981-1985` found neither end.

## Cause
A reporter of one word had to be in a list, one of which was made for the ends of sentences. A parenthesis after a space began a group. And a
section's number took in all that was attached to it, a range's dash too.

## Fix
Between a volume and a page, any short capitalised word with a dot is a reporter, unless it is a month or the like, and so is a name with an `&`. A
label in parentheses after a section is part of it. A number ends where the rules for words mark a later section.

## Test
`citations_as_items.rs::a_citation_is_recognised_as_courts_print_it`.

## Cost
Held searches of these forms replay with the corrected reading.

## What failed
The look around an `&` was at first unbounded, and the test of repetitive queries caught its square law at once. Taking every `(a)` for a label broke
the limit on depth, so one must now follow a word or another label. The other reported case, that `85 Fed. Reg. 12` also finds page 12,345, needed a
[new mark](sections-and-citations-missed.md) in the stored words.
