# An erasure that took in later seals does not say what it waits for

**Open.** Found by an independent test of the fix that lets a held-up erasure take in later seals.

**How it shows.** The hold-up ends while one of two replicas is down. Every live node is `erased`, and the phase stays `cleaning`. It claims too little, never too much.

**Cause.** The leader waits for the later goal, which only it knows. The gateway asks the nodes about the recorded one.

**Fix.** None has been tried. The recorded erasure could finish as soon as its own goal is reached.

**Test.** `extended_erasure_names_no_cause.py` is expected to fail.
