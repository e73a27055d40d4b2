# NumPy times in nanoseconds were stored as numbers

## Found by
An independent test of the code's assumptions.

## How it showed
A `datetime64[ns]` was stored as 1554163200000000000, so ranges and seals by date missed the filing. A `float32` of 0.1 was stored as 0.10000000149.

## Cause
`tolist()` gives an integer for a time that `datetime` can't hold, and widens a float.

## Fix
A time is sent as ISO 8601 in any unit, a number as it prints, and a duration is refused.

## Test
`test_requests.py::test_a_numpy_value_is_sent_as_it_prints`.

## Cost
Filings that were stored so must be put again.

## What failed
Nothing.

## The missing date of pandas
`pandas.NaT` is a `datetime`, so it was sent as the text `NaT`, and as a bound it found nothing. It is now refused. Dropping it was rejected, since
a range that loses a bound finds too much. The test is `test_a_data_frames_missing_date_is_refused`.
