# A damaged model in the cache kept a gateway down

**Found by** a tester, a model, on e40569fe.

**How it showed.** After one flipped bit in the weights, the gateway exited at each start, although the hub was up.

**Cause.** Any folder in the cache counted as a whole download.

**Fix.** A cached copy that can't be read, or has another fingerprint than the cluster's, is set aside and downloaded again.

**Test.** `crates/tools/encoder/tests/download.rs`.

**Cost.** One damaged copy stays in the cache, since another cluster may have recorded it.
