# A statute was missed where a supplement stood before its title

**Found by** a tester, a model, on e40569fe.

**How it showed.** `28 U.S.C. § 41` missed `U. S. C., Supp. III, Title 28, § 41`.

**Cause.** In that order the title had to follow the code's name at once, and the reader of words does not make this supplement an aside.

**Fix,** from level 8 on. The query has one more order, with the supplement and its number. Changing the reader would make every shard rebuild.

**Test.** `meanings::a_statute_is_found_where_a_supplement_stands_before_its_title`.

**Cost.** A federal citation has up to 17 more terms. That was not timed.
