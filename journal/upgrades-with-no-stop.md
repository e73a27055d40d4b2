# Upgrades with no stop

## The problem

The protocol went 1, 2, 5, 8, 10 in five releases, and the handshake demanded an equal one. So every upgrade stopped every node, and none could be undone.
`Level` existed, but each writer took the newest. Three things had to follow the cluster instead: messages, files, and the rules that decide answers.
[The design](../docs/internals/upgrades.md) is in the manual. This is why it is that one.

## How a node knows what to speak

| Option | Verdict |
| --- | --- |
| Agree on the lower level in the handshake | It says what two nodes *can* speak, not what the cluster has committed to. Two new nodes would send each other things that an old one must later read. And connections outlive a `finish` |
| Wait for the map | The log nodes must talk before there is a map. A node whose map is late could pass on new content under the old label |
| **A byte in each frame, which raises the receiver** | Chosen. Whoever has anything of the new level speaks it. No step of `finish` has to wait for a node |

The first sketch trusted any peer's byte. That lets one stray call from another cluster, to a node that has not joined yet, raise the cluster that it joins later, for good.
So a byte counts only between nodes with the same cluster id, and otherwise is a guess.

The level was an enum. A node that is rolled back just as `finish` commits would then have failed to decode the very entry that tells it to exit. It is now a number.

## How code gets the level

Passing it would have touched the twelve readers of words in five crates, the query parser, and every format's `build` and `merge`. Serde can't be passed anything.
So it goes with the thread, and six places set it. The price is that a new way into such work can forget to. That happened within the hour: the check of briefs read its draft
before it pinned a view. A writer that forgets only writes the older format, but a reader of words gives wrong answers, so the test level must make that loud.

While a program has only one level, the compiler drops the look-up and the test rule.

## New rules for words

| Option | Verdict |
| --- | --- |
| Put every row again through the log, as 0.5.0 did | It [can't reach held rows that have died](one-level.md), and a query would need both readings meanwhile |
| Two keyword indexes on each replica until the switch | No loss of capacity. But twice the keyword memory and disk on shards that are sized without it, and a second tally and set of caches in the store |
| One replica at a time, each search by whichever rules its gateway can get | Two of three replicas are always up, but the same commits give two answers |
| Prepare the new files while serving, and only reopen in turns | It shortens the turns from a rebuilding to a restart. It needs a second copy of the keyword files, which merges make stale and erasures must find. Not built |
| **Half the replicas rebuild, the rules switch at a commit, the rest rebuild** | Chosen. It is the existing migration, and a choice of shards in the map |

The cost: with three replicas, one serves alone for one rebuilding, about 20 s for each million filings. A fourth replica keeps both halves in two zones.

## What the work found

A repeated put was compared with the stored row byte for byte, and those bytes begin with the format's number. A replica at one level would have called a put new that another called unchanged,
and saved searches would have differed between them. The same held for a put of 0.5.0 that one replica applied before the upgrade and another after it. Texts and fields are compared now.

A store that lost power half way to new words kept a manifest that named the old ones. Opened at the old level, as after a move to another address, it would have counted as damaged. The manifest now says "mixed" first.
The first version of that failed on a full disk before the shard could say how much room it lacked, which two existing tests caught.

## The second program

| Option | Cost in CI |
| --- | --- |
| A cargo feature that the simulation turns on | Features are united, so the tests' program gets it too, and each `-p` builds everything again |
| A third build, with the feature | A whole build |
| **The level exists in every development build, and a variable picks it** | None. The release build, which lacks the code, is the old program |

Its rule, that `w` is `vv`, changes every word that the checkers' filings have and none of their scores. So the oracles needed no second model, and still reject any query that meets an index of other rules.
They had to learn one thing: a cursor may end at the switch.

## Samples

| Option | Verdict |
| --- | --- |
| Write a value for each of about 100 calls | Rare variants would be left out, and each change would need an edit |
| Record a simulation's traffic | The same gaps, and no seed survives a change of the code |
| A schema, derived | Records and several other types write themselves by hand |
| **Answer whatever a type's `Deserialize` asks for, and encode the result** | Chosen. It reaches every variant, and goes through the real encoders |

Values follow from the fields' names, so two swapped fields of one type show. The price is that a renamed field shows too.

They don't cover cursors, receipts, seals files, codebooks' own bytes, the cold tombstones' files or the frames' header. Stored clusters and their own tests do, for reading.
Of the rules for answers they cover only the words of four texts. Only the upgrade from the last release's real program tests the rest.
