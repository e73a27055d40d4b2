# A cited page with the next number became the last page

**Found by** a tester of queries, a model.

**How it showed.** On an opinion's last page, `*3`, the text after `at *4 n.2` was on page 4.

**Cause.** A doubtful mark counted as the opinion's own if it followed a sure one.

**Fix.** One that stands as a pin cite does counts only if the next page's mark follows.

**Test.** `a_cited_page_with_the_next_number_is_not_the_last_page`.

**Cost.** A last page that begins just before a citation's year has no number.
