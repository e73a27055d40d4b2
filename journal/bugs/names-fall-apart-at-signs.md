# A case name fell apart at an `&`, a section or a comma

**Found by** models that tested 0.4.0 and the first fix of fields.

**How it showed.** `Jennings v. Coal Ridge Improvement & Coal Co.` became two groups of loose words, and 96 of 2,000 titles were refused in lower case. `Terry v. Ohio § 1983` cited a statute of Ohio.
`Mapp v. Ohio,367 U.S. 643` had no citation, and `Title VII § 1983` was one phrase.

**Cause.** Each sign was judged by its neighbours alone.

**Fix.** In a query with one name and no other operator, an `&` inside a company's name is punctuation. A state or a party is no code. A citation may follow a comma directly. Commits of 0.4.0 keep their reading.
`missouri pacific r. co. v. elmore & stahl` is still refused, since it has the shape of `brown v. board of education & busing`.

**Test.** `the_ampersand_of_a_party_is_no_operator` and `a_name_keeps_apart_from_the_citation_after_it`.

**Cost.** `Libel & New York Times Co. v. Sullivan` is now one name, as it already was beside an operator. Write `libel &` or `AND`.
