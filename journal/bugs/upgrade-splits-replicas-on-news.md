# After the upgrade, replicas disagreed on what was new

**Found by** a model that tested the fix for [repeated imports](repeated-import-is-new.md), with `upgrade_splits_replicas_on_news`.

**How it showed.** Under 0.4.0, 20 filings were put again unchanged while one replica was down. After the upgrade, one search at the same commits gave 20 hits or none.

**Cause.** The replica that caught up applied the new rule to commits of 0.4.0. Nothing in a record told them apart.

**Fix.** A record says whether an earlier release made it, and a store applies it by that release's rule. Those records keep their bytes and hashes.

**Test.** `an_unchanged_put_in_a_commit_of_an_earlier_release_is_new_as_it_was_then`.

**Cost.** Three bytes in each new record.
