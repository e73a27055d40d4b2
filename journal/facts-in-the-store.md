# What the store keeps of seals, once rules only withhold

## The problem

Under [the new rule](rules-withhold.md), veils, vector marks, drafts and removals have no further use. But clusters, backups, seals files and audit logs of 0.4.0 and 0.5.0 are full of them, and
whatever they hid must stay hidden. They had also spread far: a veil was judged against each row's fields under a lock of its own, every row carried digests of its drafts, and the gaps had a second set of rules.

## Where to convert

| Option | Result |
| --- | --- |
| Rewrite the files, and have each tool convert what it reads | Five places, and a log's records can't be rewritten, since hashes cover them |
| Keep judging old veils, so that the upgrade hides nothing new | Keeps all the code, and the four bugs in which a draft's vectors can't be told from its correction's |
| **Convert as the store notes a record's or a file's facts** | Chosen. Restores, imports and handovers all end as records. It is one function, and repeating it adds nothing, since a nonce depends on the old fact alone |

The price is that a correction which kept its veiled revision, and a filing that an admin had found public, are withheld until an admin decides again. Status counts them.

A store of those releases left out of its files a veil that an earlier one included. A replica that replays the same records must not make a doubt of it, or a release that one replica had listed would not
reach the other. So a veil makes none if an earlier one reached as far.

A trace is known by 11 bits of its nonce, so one other note in 2,048 passes for one, and withholds its filing. 0.5.0 also compared it with the filing's tombstone. Doing that here would make the
result depend on the order in which an import sends its facts, so the store errs towards withholding.

## What could not go

| Guess | What was so |
| --- | --- |
| Removals can be ignored | Deaths are not stored. Without its removal, an erased row that a hold had kept would come back to life on opening |
| Their gaps need the rules for veils | They do not. The few documents that have a removal and a version are looked at apart, as those that a doubt parts already were. That deleted the second set of rules |
| A document that a removal made missing can be dated as any other | The random histories with removals failed. A version joins the arrivals that every index has passed, since only a seal could take them away again. So a removal must cut arrivals as a delete does |
| A read of vectors needs no keyword commit | A release counts from the keyword commit, or it would reach earlier holds |
| A text's first stamp served only veils | A receipt needs it to know a released text that was sent again. It was deleted, and put back |
| A doubt needs no place in a waiver | A veil had one. A doubt that takes an index's revision after the waiver must end it for that filing, as a delete does |

Dating a shown revision from its own arrival, and not from that of a withheld one before it, was considered for an index that has neither. It needs a second open gap for each pair of indexes, or a visit to every
released filing in every view. The earlier time is never too low, so it stays.

## Erasure

An erasure no longer removes what a rule hides, so an old script would believe a docket gone. The first plan was to fail on the count in status. That misses two cases: a withheld draft that only a hold
keeps, which no list shows, and a filing that is sealed after the erasure's cut. So the report has a count of its own, of the withheld rows that outlive the cut.

## The oracle

The stories' oracle was written again from the page on seals. It has one idea: a *withholding* with the ticks from which it is possible and sure, and the decisions that can have listed it.
An admin now decides amid the faults. Its first 12 seeds found that a release of a filing of which only vectors are withheld reported success and showed nothing. That is now refused.

Seven faults were then planted, and each failed at least one of two seeds: a release that keeps no earlier revision, that ignores another caught text, or that reaches earlier holds; a sealing that leaves the next revision
unwatched; receipts that ignore rules; readable vectors under a doubt; and a sweep that passes over replaced rows.

## Fields that can't be read

Reading a row's fields turned a parse error into "no fields", which passes `$not` and escapes every rule. No release's gateway stores such fields, so no client could reach this. Now they pass no filter and match every rule,
and the index refuses them as it does damaged content. Marking such a row in the index was rejected, since each of the filter's shortcuts would have had to know the mark.
