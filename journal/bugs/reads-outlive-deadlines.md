# Five kinds of read could not be stopped

## Found by
A model that read the code.

## How it showed
By reading: `Missing`, `Read`, `HoldCosts`, `Describe` and `GetStandings` kept their core past the deadline.

## Cause
They took no `stop`.

## Fix
Each asks as it goes through gaps, dead rows or keys.

## Test
`reads_that_go_through_documents_can_be_stopped`.

## Cost
A reading of the clock for each key.
