# A seal of one filing's many drafts stopped every replica

**Found by** a model that tested the store, with `seal_of_many_drafts_stops_shards`.

**How it showed.** A filing had 600 drafts, and a seal by a range matched 300 of them, each by another value. All searches then failed for minutes.

**Cause.** Each veil had each row tested against all its commit's veils, and each test hashed the row's fields.

**Fix.** One commit's veils of a document judge its rows together, and a row's fields are hashed once for all of them.

**Test.** `a_veil_for_each_of_many_drafts_is_noted_at_once`.

**Cost.** A commit's veils are sorted by key. Each pair of a row and a veil still takes one look-up in a small set.
