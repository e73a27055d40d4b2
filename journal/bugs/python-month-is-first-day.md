# A NumPy year or month was sent as its first day

## Found by
An independent test of import and the clients.

## How it showed
`{"lte": np.datetime64("2019")}` left out all of 2019 but 1 January.

## Cause
`.item()` gives a `date` for those units.

## Fix
They are sent as they print.

## Test
`test_a_numpy_value_is_sent_as_it_prints`.

## Cost
None.

## What failed
Pandas' `NaT` was also sent as null, in place of the text `NaT`. A test of the fix showed that the API refuses null, so one missing date stopped a writer. That was undone.
