# Each election put off the replacing of dead nodes

## Found by
A tester, a model, on e40569fe.

## How it showed
With a zone lost and a voter paused every 20 s, no spare had taken over after 150 s.

## Cause
Silence, and the failing of a disk, were counted from the start of the leader's term.

## Fix
Every voter counts how long its map has shown each node as down or catching up, and goes on from that when it leads. It first listens for 4 s, since the node may have returned while there was no leader. Nothing is saved, so no format changes.

## Test
`plan::tests::zones::elections_do_not_put_off_replacing_the_dead`, in `tidemark-map`.

## Cost
None. A voter that restarts counts from its start.
