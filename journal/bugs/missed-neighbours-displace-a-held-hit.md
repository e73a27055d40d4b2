# A held dense search lost an unsealed hit after a mass seal

## Found by
A model that read the docs' limits.

## How it showed
Once seals had left a held search short of candidates, it became exact. Neighbours that it had first missed then pushed out hits that were still public.

## Cause
The exact list took the place of the short one.

## Fix
The short list stays, and the best missed neighbours fill only its free places. A lone partition does that itself, and the gateway's inquiry does it for several. Codebooks from before 0.4.0 keep their rule, and their holds have the warning `may_differ`.

## Test
`neighbours_that_a_held_search_missed_take_only_the_places_that_seals_have_freed`, with 1, 2 and 8 partitions.

## Cost
None.

## What failed
A warning was rejected. It would tell that many sealed filings match the caller's filter.
