# A large patch was never saved beside a busy writer

## Found by
A tester, a model, on 2f4780d4. It came with [the search for a field's changes](patch-misses-a-change-of-its-field.md).

## How it showed
`tidemark patch` of 2,000 filings got its input 15 s after it began. Meanwhile another writer patched another field of them, 23 times a second. The command saved nothing in 45 s. That of 0.6.0 took 2.5 s.

## Cause
An attempt fails if any of its filings is written while it runs. Each attempt searched all versions since the first stamp, eight looks at a time, and so took longer than the last: 1.1 s after 300 writes, against 0.15 s in 0.6.0.

## Fix
- A gateway remembers its recent searches, and a retry goes on from there.
- A batch that needs a new stamp in any case is refused before the search.
- More looks go at once. Alone, that brings the 1.1 s to 0.45 s.
- The command and Python halve a batch that fails with a new stamp too, and double it again after a success. That also serves where retries reach other gateways.

Halving alone took 34 s in Python at that rate, and at three times the rate outlasted the retention. Without the doubling, one unlucky attempt after another made the batches tiny.
With all but the third, the command takes 1.7 s, and 3.8 s at 70 writes a second, where 0.6.0 takes 4.3 s. These are single runs on a busy machine, of a debug build against a release build.

## Test
`the_command_splits_a_batch_whose_filings_are_written_too_often`, `a_batch_that_is_sent_again_sees_the_changes_from_before_and_after_its_last_attempt`, and Python's `test_patches_whose_filings_are_written_too_often_go_in_smaller_batches`. None counts the looks that a retry saves.

## Cost
A gateway keeps up to 32 MiB of earlier fields. A client that does not split, as those of 0.6.0 don't, needs a somewhat longer quiet moment than it did.
