# On a slow link, a correction lost to a draft from before it began

**Found by** a tester, a model, in the change that made a stamp [late after 0.5 s](../puts-that-name-their-start.md). The build before it passed.

**How it showed.** With a round trip of 0.7 s, an import that began two seconds after a draft was confirmed named its filing as lost. Python's writer did the same.

**Cause.** On such a link the gateway's answer about a late stamp is late too. It was then counted back by 35 commits, which is 9 s on an idle index.

**Fix.** After a late answer, the client asks for an earlier moment, by that delay less 0.25 s, and allows the answer as much longer. The stamp is still of at most 0.5 s after the start. A question may take 4 s, not 1 s, and is asked up to three times.

**Test.** `tests/bugs/fixed/slow_link_loses_correction.py` and `test_on_a_slow_link_a_call_replaces_what_was_confirmed_seconds_before_it_began`, which both failed before the fix.

**Cost.** On such a link a stamp takes three round trips, and can be too early by about one. Gateways that hang after a late stamp hold its writer for 12 s each, not 2 s. A gateway of 0.6.0 can't be asked, so there the loss remains until it is upgraded.
