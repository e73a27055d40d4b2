# A passage got a cited work's page, or the last page for a footnote

**Found by** models that tested 0.4.0, over HTTP and in a browser.

**How it showed.** After `Blackstone, Commentaries *288`, a passage on page 931 had `page: 288`. A footnote that is called on page 143 had 187, the opinion's last.
A passage whose matches all lay past a mark named only the page before it.

**Cause.** The page was that of the last star and number, unless it followed `at`.

**Fix.** `star_pages.rs` picks the text's own series of marks, and gives a page only between two that follow each other, or on a last page of likely length.
`endnotes.rs` ends a page where gathered footnotes begin. A passage that runs on has `last_page`. Commits of 0.4.0 keep their passages and pages, with a warning.

**Measured.** The rules were tuned on the opinions among 8,000 random records of github.com/brianwc/bulk_scotus, and then run once on the 3,565 among 8,000 others.
A Python check took the truth from the HTML's own page elements and its heading of notes, and compared up to ten passages of four searches over HTTP.

| | 0.4.0 | Now |
| --- | --- | --- |
| Passages | 86,081 | 86,073 |
| With a page | 78,690 | 73,284 |
| With a wrong one | 4,959 (6.3%) | 16 (0.02%) |
| Running on to a page that is not named | 10,116 | 0 |
| In a footnote, with no page | 52 | 4,649 |
| After a mark and in no footnote, yet with no page | 0 | 625 (0.8%) |

Those of the 16 that were looked at are in early reports whose text has marks that the HTML left untagged. Other courts' reporters were not measured.

**Test.** `crates/index/text/tests/pin_cites.rs`.

**Cost.** About 7% fewer passages have a page. A hit with marks is read once more, line by line.
