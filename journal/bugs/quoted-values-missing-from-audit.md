# The log of reads lacked the filings that facets and warnings quote

**Found by** a tester, a model, on e40569fe. Another found the receipt's case on ef37fe74.

**How it showed.** A facet of `title`, or a warning's examples, gave a filing's title, and no line had its id. Nor did an opened receipt of a `like` search log the filing whose words it marks.

**Cause.** Shards return these values without ids.

**Fix.** Under `--audit-reads`, the gateway looks up the filings behind each quoted value that ten or fewer have, and logs them as `facets` or `warning` before it answers. It uses calls that level 7 has. A receipt's event has the filings of `like` and `cites`.

**Not done.** A commoner value, such as a court, logs none of its filings. One search could otherwise log every id in the cluster.

**Tests.** In `walls::reads`, `the_log_has_the_few_filings_behind_a_value_that_a_facet_or_a_warning_quotes` and `every_answer_that_shows_filings_is_in_the_log_before_it_is_sent`.

**Cost.** Only under the option, and only with such values: a count for each field, a fetch of up to 10,000 filings for each, and one more wait for the log.
