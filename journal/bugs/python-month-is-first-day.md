# A NumPy year or month was sent as its first day

## Found by
An independent test of import and the clients.

## How it showed
`{"lte": np.datetime64("2019")}` left out all of 2019 but 1 January.

## Cause
`.item()` gives a `date` for those units.

## Fix
They are sent as they print. Pandas' `NaT`, which was sent as the text `NaT`, is now no value, like NumPy's.

## Test
`test_a_numpy_value_is_sent_as_it_prints` and `test_pandas_missing_time_is_no_value`.

## Cost
None.
