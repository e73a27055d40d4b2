# A redaction that was cut into batches kept the earlier of two rows

**Found by** an independent test of the clients.

**How it showed.** A file had one id twice, the second a fuller redaction. Through a proxy that takes 1 MiB, `import --redact` exited 0 and said that the later row had won.
The earlier one was stored, with the name that was to go.

**Cause.** [An earlier fix](two-imports-one-id.md) made these puts yield to any of their revision, with `only_if_newer`. The loader kept only neighbouring ops of one id
together, so the second put came in a later batch, and yielded to the import's own first.

**Fix.** The loader groups such a write's ops by id before it cuts them.

**Test.** `puts_that_yield_are_not_parted_from_others_of_their_id`.

**Cost.** Rows of one id and revision that together pass a proxy's limit are refused, since they can't be parted.

**Also.** The same test saw that `"op": "DELETE"` was imported as a put, while `"delete"` was refused. Case no longer matters.
