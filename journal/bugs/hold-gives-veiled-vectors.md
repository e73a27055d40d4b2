# A search gave back the vectors of a veiled draft

**Found by** a tester (a model), with `hold_gives_veiled_vectors`.

**How it showed.** A search named a hold's vector commits and the present keyword commit. Its scores gave the sealed draft's vectors to two decimals, though the correction had its own.

**Cause.** Any public text in a view lifted the veil from all of that view's vectors.

**Fix.** A *vector mark* in the keyword log seals a draft's replaced vectors for good. A request with `at` or a cursor first asks the shards which marks the newest readable
commits call for, saves them, and is answered under them. So no view shows such a vector once the newest has stopped showing it. This needs nothing of whoever made the veil, so it covers
veils of 0.4.0, imported ones, and marks that a recovery lost.

| Option | Why not |
| --- | --- |
| The keyword leader polls the shards | The draft is readable until the next poll |
| The vector's put saves the mark | It races the veil, which is in another log. The filing also vanishes until its shards apply the put |
| The view carries a watermark, and hides all that was replaced by then | A hold loses a corrected filing at its next ordinary edit |
| A veil seals the draft's vectors at once | A correction of the docket alone would vanish |

The first version took a successor whose row had been merged away for other content, and sealed a public vector that had only moved to a new codebook. The simulated stories found that.

**Found later.**

| Case | Cause | Now |
| --- | --- | --- |
| A hold gave a draft's vectors that writers had delivered again (a tester, a model) | All vectors after the correction counted as its own | Vector rows carry their revision's earlier digests, as texts do. Only one that is unlike them counts, and only in the cluster that made the veil |
| A read with `at` gave them just after a session had read their replacement (`draft_vector_outlives_its_replacement`, by a tester) | Marks went by the gateway's last poll | Partitions with veils are asked again at the acknowledged commits, for up to 250 ms |
| A hold's staleness rose once its vectors were sealed (`sealed_vectors_make_a_hold_stale`) | The filing counted as missing | It does not, in a view from before their replacement |
| A hold from between a correction's text and its vectors gave the draft's, if it was first used after the correction's had expired | Without that row, the draft's looked like those of a correction of the docket alone | A later version's arrivals show a correction that raised the revision. For one that kept it, vector rows pass their digests on to higher revisions while an earlier version can be read, and through a move to a new codebook |

For the last, sealing in both cases was tried first. That takes a public filing from holds at its next edit, and two seeds of the simulated stories failed at once.
The digests then passed on without their revisions, and a tester (a model) showed that a later revision which replaced its copy of a public vector sealed that too.

**What stays.** Each has a test in `vector_marks` that is expected to fail.

- A correction's vectors that came before its text are withheld from past views once others of that revision replace them. A second draft's vectors would come in the same order, and withholding is the safe side.
- A draft's vectors that the index has never held count as the correction's if they come after its text. So do those that a model has made again with other rounding.

No rule can mend both. A vector's put names its revision, and nothing of the text that it was made from. Its stamp is taken when it is sent, so it says no more than its arrival.
The second's test and the last case of `a_corrections_vectors_outlast_later_edits` give the store the same commits, and require opposite answers. Withholding there too would undo [another fix](read-at-withholds-public-vectors.md).
Counting a revision's vectors against its texts was rejected on paper: each fleet may skip drafts, and a draft that differs only in its fields has no vectors of its own.

**Tests.** `veiled_vectors::no_view_has_a_drafts_vectors_once_they_are_replaced_whenever_the_seal_came`, and the store's `vector_marks` and random histories.

**Cost.** One more round to the shards for a request with `at` or a cursor, and a keyword commit if a mark is due. Other requests pay nothing.
