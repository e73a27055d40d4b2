# A check faulted a case whose opinions are separate filings

**Found by** a model that tested e40569fe, with `ledger/check_faults_right_cite_of_separate_opinion`.

**How it showed.** A dissent's right page was wrong, and the fifth opinion's words were not found.

**Cause.** Four filings were read, and chosen by their quotations alone.

**Fix.** Up to 16 are read, and a page is wrong only if it is so in all. A quotation that another of them may have is listed.

**Test.** `a_case_may_have_one_filing_for_each_opinion` in `crates/tools/cli/tests/cluster/briefs.rs`.

**Cost.** Up to four times as many texts are read for such a case.
