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
Nothing was tried and dropped. `check` still sends its batches without `land_within`, as a plain HTTP writer does.
