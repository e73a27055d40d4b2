# An & after a case's name was dropped

**Found by** the tester, a model, of the fix for companies' names. It was never released.

**How it showed.** `monell v. ohio & final policymaking authority` became loose words, with no AND.

**Cause.** Any later word that could name a body made the `&` part of a name.

**Fix.** After the `v.`, a longer name must end like a company's, as in `Co.`

**Test.** Two more cases in the text crate's `names.rs`, which failed without the fix.

**Cost.** A last party such as `Port & Harbor Authority` is read with AND, as in 0.4.0.

[A later fix](ampersand-before-a-company-is-lost.md) tells legal subjects from parts of names.
