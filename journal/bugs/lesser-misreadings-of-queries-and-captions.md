# Two queries and a caption are misread

**Found by** a tester, a model.

| How it shows | Cause | Test |
| --- | --- | --- |
| `RICO AND/OR fraud` is read as prose | After a word in capitals, `AND/OR` is taken for part of a heading | `and_or_is_refused_after_a_word_in_capitals` |
| `Acme Corp. 199*` is refused | Any word that ends in a period is taken for the name of a code | `a_root_of_digits_is_taken_after_a_companys_name` |
| A lone mark gives no page under the caption `12 So. 2d 559` | The word before the page must have a capital and a period | `a_caption_may_cite_a_reporter_with_a_space_before_its_series` |

**Fix.** `AND/OR` is prose only among three words in capitals, and in no letter case if the query has an operator. A root after a period is refused only after
initials or `§`, or if it would be part of a citation without its star.

**Cost.** A pasted `and/or` beside an operator or a field needs quotes.

**Still open.** Letting a caption's reporter end in a series worked, but [changed held answers](new-readings-change-holds.md), and was undone. Its test is expected to fail.
