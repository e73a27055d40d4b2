# A count dropped a citation whose volume looked like a footnote's call

**Found by** a tester, a model.

**How it showed.** `total`, `sort` and `cites` omitted a filing with `2 Dall. 419, 1 L.Ed. 440` above a footnote 1.

**Cause.** Such a number is an aside, and [the test for page marks](page-mark-passes-for-volume.md) dropped every aside after a number.

**Fix.** A call is answered. So a volume up to 250 counts if the text has that number as a plain word too.

**Test.** `a_volume_that_may_call_a_footnote_is_still_one` in `meanings.rs`. Its cases were dropped on a cluster without the fix.

**Cost.** A page mark up to 250 passes for a volume again, in a filing that has that number elsewhere. The index does not tell a call from a page mark.
