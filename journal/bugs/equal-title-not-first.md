# A namesake came before the case with just that title

**Found by** models that tested 0.4.0, in a browser and over HTTP.

**How it showed.** `Green v. United States` put *Central Green Co.* first, as the named case. `U.S. v. Wade` put *Roe* first. A year or an earlier citation hid a name, and so did the `t` of `At&t`.

**Cause.** Length and age outweighed a title's further words, and a name knew neither abbreviations nor its own ends.

**Fix.** A title that equals the text comes first, on shards too, and then one with just the name's words in any spelling. A name is sought on both sides of citations, and ends before a year. Commits of 0.4.0 keep their order.
Of 2,000 real titles, 5 were not first, and now none is.

At first a rare `Ry.` lent its weight to every `R.` and `Railway`, so words with other spellings now weigh little. On 64,068 opinions, the mean reciprocal rank of names
went from 0.951 to 0.956 on one draw of 500, where one fewer is in the first ten, and from 0.946 to 0.952 on a draw that was not looked at before. No other kind fell.

**Test.** `crates/index/text/tests/names.rs`, and `a_title_that_equals_the_query_comes_before_longer_and_newer_namesakes`.

**Cost.** A look-up reads the lists of a word's other spellings too.
