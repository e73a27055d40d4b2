# Filters compare what values say

## The problem

Values were compared within their JSON type, and text by its bytes. For a search that loses a few hits. For a seal it is a
leak or a permanent loss: `year>=2010` left `"2019"` shown, a range ending on 2019-12-31 left that day's times shown, and
`filed>=1/1/2010` sealed a filing of 1954. Each was reproduced with two or three filings.

## Options

| Option | Why not |
| --- | --- |
| A schema, with each field's type fixed by its first value | The stored data already mixes types, and writers would be refused for what another writer sent |
| Normalise values when they are written | Old segments and held views would keep the old terms, so the matcher would need both readings anyway |
| Refuse a filter on a field of mixed kinds | One stray value would stop every search on the field, and a seal rule must judge one document alone |
| Read the values at query time | Chosen. No stored byte changes |

`Filter::matches` tests one document and is the definition. Seal rules use it as it is. The index finds numbers, ISO days and
plain text by binary search, and puts the remaining terms to the definition one by one. To know which are which, the first
filter on a field walks its dictionary once in each segment. A property test compares the two; one run of 3,000 cases, each of 20
filters on built and merged segments, found no difference. The cost of that walk has not been measured.

## Wrong guesses

- The first idea was that a numeral equals its number. Then docket `1.10` shares a seal with docket `1.1`, which is one of the
  faults. So equality goes by spelling, and only ranges go by value. The price is that `fee=12.50` misses the number 12.5,
  which the command line explains when nothing matches.
- Moving the upper bound to the end of its day seemed enough for dates. But an open range still took in `4/2/1950`, which sorts
  after `2010`. A range of dates has to know which terms are dates, and that is what the walk is for.

## What is left

A range of numbers on a field with very many numerals in quotes tests each of them for every search.
