# A late copy of a watermark brought back a removed writer

## Found by
An independent test of the clients.

## How it showed
A gateway paused with a fleet's last watermark in hand. The fleet finished through another and removed its writer. The first then
saved its copy, and searches with a limit were refused from then on.

## Cause
The Python client bounded the landing only of batches with puts.

## Fix
A batch with a watermark carries `land_within` too, and an unanswered one is waited out. The Rust client's `deliver`, which `bench`
uses, gives a watermark 1,000 commits, and waits for an unanswered one only before an admin's call, such as removing the writer.

## Test
`test_a_late_copy_of_a_watermark_does_not_bring_back_a_removed_writer`, and
`late_calls::a_late_watermark_does_not_bring_back_a_removed_writer`.

## Cost
A watermark after 200 ms of silence takes an empty write first. Deletes that share a batch with a watermark wait out an unanswered
attempt, about 2 s. A gateway submits each of `bench`'s batches alone, as it does the Python writer's; that was not measured.

## What failed
Nothing was tried and dropped.

`tidemark check` was left out at first. Its watermarks now have 250 commits to land in, and it waits out an unanswered one before it removes its writers.
Its batches without a watermark still go as a plain HTTP writer's do. The test is `writers_are_removed_only_once_no_watermark_can_land`.
