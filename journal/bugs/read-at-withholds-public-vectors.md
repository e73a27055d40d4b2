# A read at a vector's own commit lacked that vector

**Found by** the outside check, and made a limit. A tester (a model) showed it with `read_at_withholds_public_vectors`.

**How it showed.** A correction kept its veiled draft's revision and got a new vector. A read with `at` said `veiled`.

**Cause.** Nothing could tell a draft's vectors from its correction's, so such a read hid every vector of a veiled revision.

**Fix.** It now gives every vector that no [mark](hold-gives-veiled-vectors.md) seals, if the filing has a public text. A second kind of mark notes the vector indexes' commits once the
veiled revision has a public text. Later vectors of that revision are the correction's, and are never sealed.

A vector from before that mark may be the draft's or the correction's, since the fleets don't wait for each other. If other content replaces it under the same revision, it is sealed as the draft's.
The read then says `veiled`, and a search counts the filing as missing from that index.

**Test.** `veiled_vectors::each_vector_of_a_correction_is_read_at_its_own_commit`.

**Cost.** One round to the shards at the end of a sweep. A read with `at` by a search key waits for its session's keyword commit, as one without does.
