# A later veil added a filing to a held search with `since`

**Found by** a model that tested the fix for [repeated imports](repeated-import-is-new.md), with `veil_changes_held_news`.

**How it showed.** A filing was put again unchanged, so a held search did not list it. A veil over its earlier draft made the same search list it, and a delete of that draft took it off again.

**Cause.** Any put of a veiled filing counted as new, and the veils were those of the newest seals.

**Fix.** A keyword row keeps how far its stamp is above that of the first put with its content. It is new only if a veil covers that first put, and only at commits that have the veil.
A chain still misses nothing: the search whose commits pass the veil lists the filing.

**Test.** `an_unchanged_put_is_new_only_from_the_commit_of_a_veil_that_parts_it_from_the_first`, and the store's random histories.

**Cost.** One more column in a keyword segment that has such rows.
