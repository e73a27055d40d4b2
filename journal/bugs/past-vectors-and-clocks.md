# Wrong clocks showed a sealed draft's vectors

The outside check found it. A read of a vector index names only that index's commit. To judge a veil, the store took the text at the keyword commit that was nearest in time.
With clocks set back or skewed, that could be the correction's commit, and the read then gave the draft's vectors.

| Option | Verdict |
| --- | --- |
| Hide past vectors that have since been replaced | A replica that lags does not know that they have |
| Take the keyword commit from the hold that has this one | `at` need not be a hold's, and two holds may share it |
| Let a read name a keyword commit too | A client could then pair a draft's vectors with any text |
| **Hide the past vectors of every veiled revision** | Chosen. It needs no clock |

The price is that a read with `at` no longer gives the vectors that a correction uses again. Searches under the hold still use them, and a read without `at` gives them.

The same run found that such a read could hide a correction's vectors for a moment, since it did not wait for its session's keyword commit. It now does, if it meets a veil.
That wait showed a search-only key which ids were veiled, so such a key's reads always wait.
