# `Libel & New York Times Co. v. Sullivan` lost its `&`

**Found by** a model that tested the fix for ampersands in names.

**How it showed.** The query became plain words, so "libel" was not required.

**Cause.** Any `&` in a party that ends as a company does was taken for part of the name.

**Fix.** The query is refused, with both remedies, if the first party has at least two full words after the `&`, and more than before it. A railroad's name, or one with a citation, is still one name.
To refuse every such `&` would refuse many titles that are pasted as they stand.

**Test.** `an_ampersand_that_may_part_a_subject_from_a_companys_name_is_refused`.

**Cost.** `Jones & Laughlin Steel Corp. v. Pfeifer` needs quotes.

**What remains.** `Libel & Gannett Co. v. DePasquale` has the shape of `Procter & Gamble Co. v. United States`, and is still one name.
`an_ampersand_beside_a_name_is_read_as_it_is_meant` is expected to fail.
