# One key's snippets of long filings got another key refused

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** While a job asked for snippets of 3.6 MB filings, a key with four times its share got 429 for half of its two searches a second.

**Cause.** The 48 MiB for long texts went to whoever came first, and the job's parked searches kept it.

**Fix.** Rooms are counted by caller. When the budget is full, only a caller that has its share is refused. Any other waits, within its deadline, and what it waits for counts as taken. The budget for sorts and groups is the same type.

**Test.** `a_caller_with_less_than_its_share_waits_for_room_while_a_flood_is_refused`.

**Cost.** Searches that wait keep their unpacked texts, up to 48 MiB more in all.
