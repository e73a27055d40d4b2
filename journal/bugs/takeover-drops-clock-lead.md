# A takeover by a fast machine hid a writer's backlog

## Found by
An independent test of views and staleness.

## How it showed
A machine 60 s fast took over a writer's name, 30 s behind, and declared its lead. Staleness read 0.1 s, and a limit of 10 s was
passed.

## Cause
The watermark was higher on its face, so the sequencer took it for progress, and shrank the lead until it stood for no earlier
moment than the last one.

## Fix
Earlier watermarks under a name never lower a lead. A repeated watermark takes a larger lead if it brings one. Ticks of the older
formats replay under the old rule.

## Test
In `clocks.rs`, `a_watermark_never_stands_for_more_than_its_writer_has_delivered` draws skews, backlogs and delays and compares
with the true time. The test beside it has the reported case.

## Cost
A lead that is overstated is no longer smoothed by the previous watermark.

## What failed
Nothing was tried and dropped.
