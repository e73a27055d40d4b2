# `admin voters 5` first put three voters in one zone

## Found by
A tester, a model, on e40569fe.

## How it showed
With two spares in each of three zones, both new voters came from zone a. Its loss just then stopped the cluster.

## Cause
The spares were ranked once, without counting the first newcomer.

## Fix
They are picked one at a time. The command is refused if the ready spares would give a zone most of the voters, where none has now.

## Test
`plan::tests::zones::two_new_voters_come_from_different_zones`, in `tidemark-map`.

## Cost
None.
