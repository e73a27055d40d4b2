# A rule deletes a public filing whose history comes unannounced

**Found by** the design of 0.4.0, which listed it as a limit. It is open.

**How it shows.** A filing left a docket before its rule was made. A backfill delivers both revisions, outside a refill and with no old watermark. The filing is deleted for ever, and both puts are listed in `superseded`.

**Cause.** A batch without a watermark is taken to be as current as the slowest writer that sends one, or as current if none does.

**Attempt.** Two lines, in `puts.rs` and the gateway's `screen.rs`, let a rule delete only if the batch's own watermark is later than the rule. Any other match is veiled and doubted.
Then every ordinary filing in a sealed docket is a doubt, unless its very batch has a watermark. The Python writer raises `Withheld` for it, and its id and later edits stay on disk until an admin settles it.
The script then passed, but nine of about 160 tests on seals failed, and the outside check was not run. So it was taken out.

**Next.** Keep such a doubt silent until a put outside the docket arrives under it. Only then is anything withheld that may be public.

**Test.** `tests/bugs/open/unannounced_history_is_deleted.py` is expected to fail.
