# The keyword stage judged every near-duplicate

**Found by** a tester, a model, on real processes, and in the hard cases on 64 cores.

**How it showed.** Searches among near-duplicates took up to 21 ms in the keyword stage, against 2.5, and many were shed.

**Cause.** Every copy was a finalist. Each that tied with the list's last, or that another index lacked, had its positions tested and its document looked up.

**Fix.** Copies are scored together, and those that cannot be listed or reported are dropped first. [The journal](../keyword-crowds.md) has the figures.

**Test.** The store's `keyword_crowds` tests count the work, and we saw all three fail without the fix. The keyword crate's `crowds` tests compare scores bit for bit. The tester's script was not run again for this half.

**Cost.** None was measured on other searches.
