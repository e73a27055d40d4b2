# Many snippets of one huge filing filled a shard's memory

## Found by
A review of the known limits, shown on a running cluster.

## How it showed
200 clients asked for snippets of filings of 7.6 to 7.8 MB. A shard with 22 cores went to 2.1 GB on real text, and to 4.2 GB on `0 0 0…`.

## Cause
Reading a filing kept the offsets of every word, at 16 bytes each, on each core at once. A snippet needs those of about a hundred.

## Fix
Only the first 65,536 words' offsets are kept. A passage beyond them is found by reading the text again. The same rushes now peak at 1.2 GB and 2.4 GB.

## Test
`memory_of_offsets.rs`, and `snippets.rs::a_passage_is_the_same_however_deep_in_a_filing_it_lies`. Once, on real processes, the snippets of 2,800 searches of the
opinions were compared before and after, and all were the same.

## Cost
A snippet that lies past about 400 KB of text takes up to twice as long.

## What failed
That fix left 40 to 100 MB for each search: the text, and the places of the query's own words. Up to 256 searches keep that while they wait for a turn, and a later rush took 4.7 GB.
Making the others wait for room would hold up every other search. So a shard now makes snippets of 48 MiB of long texts at once, and a search past that goes to another replica or gets 429.
That rush peaks at 0.6 GB, and 6 of its 200 searches are answered, against 149. The test is `a_rush_for_snippets_of_a_huge_filing_does_not_fill_a_shard`.

One batch of seven such filings, 55 MB, was once seen to take a shard to 1.9 GB. It now took 0.35 GB for real text, 0.7 GB for zeros, 0.9 GB for `a[]` and 1.2 GB for words
that all differ. That is within the spare memory that [sizing](../../docs/sizing.md) asks for, so nothing was changed.
