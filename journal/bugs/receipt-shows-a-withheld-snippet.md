# A receipt showed a withheld snippet again

**Found by** a tester, a model, on real processes.

**How it showed.** A receipt withheld a draft. A redacted text was then filed under the same revision and fields, and the receipt gave the draft's snippet.

**Cause.** A shown row with the cited revision and fields was taken for the cited row.

**Fix.** Its stamp must be no later than the cited one.

**Test.** Two stories in `stories.txt`, on a text that is redacted under its own revision.

**Cost.** Under a recorded or a 0.3.0 seal, a receipt also withholds a hit whose filing was delivered again unchanged.
