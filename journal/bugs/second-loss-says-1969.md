# A second loss had the writers deliver again from 1969

## Found by
A tester, a model, on e40569fe.

## How it showed
A second forced recovery, soon after the first one's loss was accepted, told the writers to go back to 1969.

## Cause
The commits between a recovery and the acceptance of its loss have the source time 0, which stands for the loss's time. Accepting cleared that time.

## Fix
The index notes the commit of each acceptance, and so finds the time of the recovery that such a commit follows. A watermark of 0 from after the acceptance still counts as 0. Snapshots have the note from level 8 on.

## Test
`sequencer::state::tests::recoveries::a_second_loss_sends_writers_back_to_the_first_unless_one_has_claimed_nothing_since`, in `tidemark-log`.

## Cost
None.
