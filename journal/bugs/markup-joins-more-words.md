# Import joined redlines and footnote letters, and misread some tags

**Found by:** Two model testers.

**How it showed:** `<strike>thirty</strike><u>sixty</u>` and `estoppel<sup>D</sup>` each became one word, and `<br clear>` was stored. In XML, a case's name in `<style>` was dropped, and so were the blank lines of an `<opinion>`.

**Cause:** Only `del` beside `ins` was parted, and a raised letter was judged without the word before it. Any unknown bare attribute made a remark.

**Fix:** Struck text is parted from any element beside it. A raised d continues only a 2 or 3, and a c only a lone M. A `<style>` is left out only if it has CSS's signs.

**Test:** In `formats::markup`: `redlines_values_and_footnote_letters_join_no_words` and the two after it.

**Cost:** `<del>thirty</del>sixty` is one word, as a browser shows it, since it has the form of `<del>un</del>paid`.
