# Leads that nobody has followed, at 0.5.0

The models that tested 0.4.0 and its fixes left these. Each comes from reading the code, unless it says that it was seen. None is confirmed, so none is among [the known issues](../README.md#known-issues).
Most date from 0.4.0, so a later fix may have ended some. [The earlier list](leads-of-0.4.0.md) still stands, but for the memory of tombstones' filters and the first search of a field.

Follow them soon: most earlier leads were real. For the open bugs of seals, start from [the design](seals-without-guesses.md).

## Seals and erasure

- Seals that are imported before a restore stay `Unswept` (`unite_ended`), so a lossy restore may veil nothing for them. One try gave no verdict, as its control failed too.
- An import sends lifts first and rules last, so a rule that was lifted and made again does not stand in between, or after an interruption.
- A follower may keep a `Withdrawn` end that the cluster has replaced with a swept one (`SavedOrders::follow`).
- A rule of 0.3.0 that an import lifted has no event for the lift, so an import of audit logs may make it again.
- A refill that 0.4.0 began for a call to withhold [lasts until the watermarks pass it](bugs/withhold-weakens-rules.md). Nobody has upgraded such a cluster.
- `superseded` may omit dense and token puts that lost to a veil (`has_lost`).
- Seen once: a seal takes `{"docket": []}`, and a call to withhold takes a range that ends at `"now"`. Neither can match.
- Veils with revisions of 2^56 and more were never taken through an erasure or a backup, and `PackedRevision` asserts its range.
- The room for ended seals can be passed by one large order, so a restore or import of a full book may fail. `judge_restored` has no bound on a submission's size.
- Seen once: `erase --wait` timed out while it reported a later, automatic erasure.

## Keys, logs and backups

- A key is checked only at a request's head, so a body that arrives after its revocation is saved.
- A `write:keyword` key can list ids by any filter, through a seal's `documents`.
- A log file that ends in a torn line may be appended to with no line break.
- A late copy whose caller has hung up may be audited as `unknown`, whatever its `land_within`.
- Seen once: deletes got 503 after a FIFO that was given as `--log-file` was made anew.
- An S3 store that takes `If-Match` and ignores it is not detected.
- A nightly `backup follow --once` may add a whole copy of all deletes each time (`copy_tombstones`).

## The log, splits and disks

- After old disks on most voters, a shard may hand over a lost draft whose stamp is above its correction's.
- A shard that followed a lost recovery may not make the cluster close.
- `open` may not wait for a shard that is down, if it joined only in the lost commits.
- A paused gateway may store a batch only on log nodes that already show as `drained`.
- A child with a stale map may offer a basis after a recovery that forgets its split, and block the running parent. Two runs switched after about a minute with a parent up.
- A child on a full disk can't write `store/served`, so its split may stay in `retiring`.
- Seen: `admin forget` refuses the shards of a lost child while its split is `retiring`.
- Seen: before `staleness accept-loss`, the status misstates the lag and names no remedy.
- A draining shard that was traded into a filling child may show as `drained` after a cancel, while it keeps a needed copy (`set_splits`).
- An undrained spare claims its partition only at a restart, even if no other replica is left.
- `export_for` takes the three manifests in turn, so they may not be a state that a crash could leave.
- `Store::wipe` is not atomic. `store/basis` was seen to come back after a power cut, which may mislead a second recovery.
- Seen once: a voter whose disk failed a write as it was stopped could not return while another was down.

## Searches and load

- Seen once: vectors within 0.02 of one direction had a recall of 0.92 to 0.93.
- Seen once or twice: a put of 8 MiB of line breaks took a shard to 1 GB, and passages of an 8 MiB filing took over 3 s.
- Seen once or twice: 64 searches with five facets on unique fields all timed out. No budget covers facets in a gateway.
- Pages of 16 hits or fewer take no turn, so 8,192 with large fields could hold 8 GB. A long page's pieces are not sized by their passages.
- `Narrowing::may_have` may be quadratic.
- A text that makes the splitter panic is refused when it is put, but not when it is restored or is a field's value. No such text is known.
- Seen: under one hold, the sample values of an `unmatched_value` warning change with a split.
- Seen once: `ti(obrien)` misses O'Brien.

## Clients and import

- `--follow` and `--bookmark` may print "0 new filings" for a stalled index, with no staleness.
- `seals rules --json` may [name a field twice](bugs/receipt-drops-a-condition.md). It does not for the two ends of a range.
- Seen: import does not retry its first call for the status, whatever `--patience` is.
- The CourtListener command in the docs omits some columns of text, so an opinion may be imported empty.
- Seen in a dry run: a picked list of two numbers is refused.
- Seen once: gzip that is padded with zeros is called damaged.

## Not measured or tested

- The cost of an erasure that drops all garbage, of reading puts back for `"wait": "searchable"`, and of look-ups past 512 MiB of tombstones' filters.
- The cost of the look-up that every keyword batch makes once a cluster has had a seal by filter, and of the further round to the shards for a request with `at` or a cursor.
- That a shard counts the puts that wait in the log against its room. Real Hudi, Iceberg and Paimon files without their logs.
- The bound on parked searches at 2 million filings. It was tried at 300,000.
- Pages of passages outside the Supreme Court's reports.
- The same bits on other processors, short memory, and faults on partitions of over 1.7 million rows.
