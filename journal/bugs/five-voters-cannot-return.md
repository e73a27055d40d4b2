# With four of five voters stopped, the last two could not return

**Found by** a tester (a model).

**How it showed.** A, B, C and D were stopped in turn, and C and D started. A majority ran, and nothing was saved.

**Cause.** D had one keeper, E, and the two are no quorum. So it left no farewell, since A, B and C might admit a successor that E never hears of. The farewells that it kept ended with it.

**Fix.** They can't while they are stopped, and E knows that they are: it keeps their farewells, and none can return without its hearing. So such voters count towards the quorum until their successors are heard.

**Test.** `farewells.rs` in the consensus crate, the model, and `tests/bugs/fixed/five_voters_cannot_return.py`.

**Cost.** None.
