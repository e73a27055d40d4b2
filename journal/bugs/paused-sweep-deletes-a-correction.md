# A paused sweep deleted a correction

**Found by** a tester, a model, on real processes.

**How it showed.** A gateway listed a page of a sweep and was paused. One of the filings was moved to a public docket, and shown. On waking, the gateway deleted it for ever.

**Cause.** A page was saved however old its listing was, as long as its order stood.

**Fix.** A page carries a [`Look`](overtaken-put-deletes-a-correction.md). The leader names the filings that have been put since. The gateway seals the others at once, and lists those again, which veils their drafts.

**Test.** `a_paused_sweep_deletes_no_correction`, in the simulation, failed without the fix.

**Cost.** One more listing for a page that was overtaken, or that met an election.
