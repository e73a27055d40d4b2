# A saved search for a name missed a title that came to resemble it

**Found by** a model that read the code.

**How it showed.** `Venn v. Doe` was not listed for `Venn v. Harlow` when it came. Once `Harlow` was common, a search found it, and the chain never did.

**Cause.** A title needs a share of the name's weight, and the weights follow the words' frequencies.

**Fix.** With `since`, any word of the name on the same side of the `v.` is enough.

**Test.** `test_a_chain_has_a_title_that_comes_to_resemble_the_name`.

**Cost.** Such a search lists more titles, and reads the lists of common words too.
