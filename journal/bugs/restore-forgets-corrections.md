# A restore showed a walled draft's vectors beside its correction

## Found by
The model that made vectors name their text, as what that left open. The model that fixed it found the same in a handover.

## How it showed
A text was corrected out of a walled matter, and its vectors named no text. The cluster hid them from a walled caller, but one that was restored from its backup showed them. So did one whose replica handed the text over after a forced recovery.

## Cause
Both make a row again from its last put alone, so it looked like its revision's first.

## Fix
From level 8 on, a shard also exports the *past* of each row that has one: when it was corrected, and how far its stamp rose while it was sent again. A backup keeps those after the puts in the same file, and a handover in its parcel. They reach the shards as a directive in the puts' own commit, so no view has a row without its past.
Vectors carry their text's correction too, since a writer's put may overtake the restored text.
A mark in the put's content, like the hash's, was rejected: rules, digests and patches all read a text's content.

## Test
`walls::drafts::a_restore_remembers_which_halves_were_corrected`, and `forced_recovery::walls` in the simulation. Both were seen to fail without the fix.

## Cost
A backup makes one more call for each file of puts, and a row with a past takes about 40 bytes there. A plain write pays for a look into an empty map. Neither was timed. A backup from before level 8 has no pasts.
