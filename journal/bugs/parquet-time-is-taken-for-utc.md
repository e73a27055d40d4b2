# Import took a Parquet time with no zone for UTC

**Found by** an earlier tester of import, a model.

**How it showed.** An evening's filing in New York, saved by Spark, counted on the next day.

**Cause.** A file without a zone was given UTC.

**Fix.** An instant needs `--time-zone` unless it is a midnight in UTC. A local time is stored with no offset.

**Test.** `no_zone_is_assumed_for_a_parquet_time`.

**Cost.** Such commands need the option.
