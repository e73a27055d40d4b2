# Under lag, a seal deleted a docket and said that nothing matched

**Found by** a tester, a model, on real processes.

**How it showed.** At a lag of 7 s, `tidemark seal --where` sealed its filings and reported none. No release had this.

**Cause.** An attempt [sealed what the index showed](sweep-never-ends-under-lag.md) and then failed, so no answer listed those. The command looked for their deletes at a commit that the index had applied, which was from before them.

**Fix.** An attempt that has sealed something answers with those filings, and a cursor for the same page. The command looks at a commit after the seal, and keeps its first list if that is not readable in time.

**Test.** `the_command_reports_the_filings_that_were_sealed_before_the_index_caught_up`.

**Cost.** One empty write in the command, if another gateway swept some of its filings.
