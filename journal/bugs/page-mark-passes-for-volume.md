# `cites` and a count took a page mark for a volume

**Found by** a tester, a model.

**How it showed.** A filing with `424 *384 U. S. 1` was listed and counted as citing 384 U.S. 1.

**Cause.** A page mark is a word that phrases pass over, so a citation could also begin at it.

**Fix.** From level 8 on, a count, a list and `cites` drop a filing that has the citation only as an aside after another number. The stored words are unchanged. Refusing every aside as a volume would cost nothing, but the index also lists the true volume of Markdown's `*Roe v. Wade, *410 U.S. 113` as one. So the query asks for the number before it, as any of 999 words.

**Test.** `a_page_mark_is_no_volume` in `meanings.rs`, and `a_page_mark_is_no_volume_to_a_count_or_to_cites` in the cluster's `briefs.rs`. The first was expected to fail before the fix. Among the Supreme Court's opinions, the count for 384 U.S. 1 fell from 34 to 33. A cluster without the fix listed the second's page mark, both for the count and for `cites`.

**Cost.** Among 64,069 opinions, a counted citation or `cites` takes about three times the CPU that it did, and a counted name that hundreds of cases have takes four times as long. [A second look](../second-look-at-briefs.md) has the figures. A ranked search with no count is left alone, so that it costs no more, and can still list such a filing.
