# Later revisions starved a sweep

**Found by** a tester, a model, on real processes.

**How it showed.** At a lag of 3 s, `--through 1` never ended while a filing in the docket kept getting higher revisions. No release had this.

**Cause.** [The check of looks](overtaken-put-deletes-a-correction.md) covered every held row of a page. A row above `through` is listed again after its delete, and was overtaken each time.

**Fix.** A page's look has only the filings that would get a new delete. No later put changes a veil, or a delete that is saved already.

**Test.** `a_sweep_ends_while_its_filings_get_revisions_above_its_own`.

**Cost.** One look-up for a page that has such rows.
