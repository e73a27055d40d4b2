# Passages shared a sign, or left out a required word

**Found by** models that tested 0.4.0, over HTTP and in a browser.

**How it showed.** One passage ended with `well-` and the next began with `-settled`. For `warrant AND automobile AND consent`, 3 of 12 hits showed only two of the words in three passages.

**Cause.** Passages were kept apart by words, and then each took the signs beside it. Each was chosen by its own weight, whatever the others showed.

**Fix.** A passage takes up to ten more words to end at a space, and gives up any bytes that a better one has. The next passage is the one that shows most of what is required and not yet shown.

**Test.** `neighbours_share_no_sign_and_part_no_word` and `passages_show_each_required_word_before_they_repeat_one`.

**Cost.** A query with operators is matched twice against each quoted hit.
