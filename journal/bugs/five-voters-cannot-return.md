# With four of five voters stopped, the last two can't return

This is a limit, and the promise now says so. A fix was built and undone.

**Found by** a tester (a model).

**How it shows.** A, B, C and D are stopped in turn, and C and D started. A majority runs, and nothing is saved until the others return or `trust-disks` is run.

**Cause.** D has one keeper, E, and the two are no quorum. So it leaves no farewell, since A, B and C might serve with a successor that E never hears of.

**The attempt.** E keeps the farewells of those three. So they counted towards the quorum for as long as E had heard no successor of theirs.

**Why it was undone.** With E cut off, A, B and D can go on by `trust-disks`, and confirm a write. If C and D's old disk then meet E, all three get the same messages as in the case above, and would overwrite it.
That is by argument; a tester showed [the same loss with three voters](stopped-voter-waits-for-crashed-one.md).

**Test.** `tests/bugs/fixed/five_voters_cannot_return.py` requires the wait, and then recovery by `trust-disks`.

**A like case.** Three are stopped, a fourth crashes, and the three are started. The crashed one kept their farewells, so nothing is saved until it returns or `trust-disks` is run. The same argument holds.
`one_log::without_the_one_that_crashed_they_wait_until_their_disks_are_trusted` tests it.
