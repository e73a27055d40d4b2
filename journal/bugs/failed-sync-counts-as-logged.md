# A failed sync of the audit log confirmed its lines

**Found by** a tester, a model, on e40569fe.

**How it showed.** With `--audit-reads`, the log's volume failed writes for three seconds. Afterwards it lacked 2-12 confirmed batches of deletes and 4-28 answered reads.

**Cause.** Linux reports a failed write-back once. Three threads synced the one file: the keepers of changes and of reads, and the writer when it left a file. One took the error, and another then succeeded.

**Fix.** All syncs take turns, and count their failures. A line is safe only if no sync has failed since it was queued.

**Test.** `log_keeper::tests::a_line_is_not_kept_if_another_sync_took_its_error`.

**Cost.** Under `--audit-reads`, a change can wait for a round of reads' sync, and one failed sync refuses all that are waiting.
