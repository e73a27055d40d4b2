# Columns from pandas were stored wrongly, and seals missed them

## How it showed
The period 1975-06-30 was stored as 2006, its count of days. An index of the matters 101, 102 and 103 was dropped. A time from fastparquet lost its zone, and so its day.

## Cause
Each is explained only by an Arrow extension type or by the file's `pandas` entry, and import read neither.

## Fix
Zones and named ranges are read from the `pandas` entry, and JSON columns are parsed. Extension types are refused unless they are known to be plain, and so are durations
and times that are stored as bare counts. Periods are refused and not converted, since a week or a quarter has no form that filters read.

A range that does not fit the file's rows is refused. Pyarrow copies the entry unchanged when it slices a table, so counting from the range's start would give rows the wrong matters.

## Test
In `formats::parquet_files`: `a_data_frame_is_read_as_pandas_reads_it_or_refused` and `a_data_frames_index_is_never_dropped_in_silence`.
