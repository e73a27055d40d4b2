# An upgrade step lifted the only rule

**Found by** an independent test that followed the changelog as written.

**How it showed.** The step said to make a rule on a very long number again, and to lift the old one. For a rule from `--where`, both had one id. So no rule was left, and the case's next filing was shown.

**Cause.** Only `--filter` had rounded such numbers in 0.2.0. `--where` kept them as text, so its rule needs a new sweep and no more. The step was written from the first case, and never tried on the second.

**Fix.** The step now says to lift only a rule that is listed with a rounded number. The program is unchanged.

**Test.** None: the fault was in the text. The script that showed it, with the new step, leaves the rule in both cases.
