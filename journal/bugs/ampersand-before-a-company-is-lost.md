# `Libel & New York Times Co. v. Sullivan` lost its `&`

**Found by** a model that tested the fix for ampersands in names.

**How it showed.** The query became plain words, so "libel" was not required.

**Cause.** Any `&` in a party that ends as a company does was taken for part of the name.

**Fix.** An `&` beside a word from a list of legal subjects is refused where it would pass for part of the name. With another word, it is the operator if the first party has at least two full words after it, and more than before it.
The name's words then stay loose, as in 0.4.0, which loses no filing about `Jones & Laughlin Steel Corp. v. Pfeifer`. A railroad's name, or one with a citation, is one name.

**Tried.** Refusing that shape also refused real titles that 0.4.0 had answered.

**Later.** That second rule was [removed](../names-that-mean-their-case.md#ampersands), since it made counts wrong.

**Test.** `an_ampersand_beside_a_legal_subject_is_no_part_of_a_name`, and `an_ampersand_in_a_companys_name_is_refused_only_beside_a_legal_subject`.

**Cost.** A list of words to keep. Of 3,203 titles of the Supreme Court with `&`, 111 were refused and about 17 still are, most for an `OR`.

**What remains.** `Press & Gannett Co. v. DePasquale` has the shape of `Procter & Gamble Co. v. United States`, and no list has every subject.
`Hishon v. King & Spalding` has that of `Roe v. Wade & Blackmun`. Since 0.6.0 it is one name, and [the answer warns](../whole-numbers.md#the-grammar) of each such `&`.
