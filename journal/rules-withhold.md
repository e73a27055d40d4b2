# Rules withhold, and people seal

## The problem

0.5.0 listed 16 ways to lose a write or to show sealed content. Nearly all lay in veils, drafts, vector marks, traces and refills. Each of those had been added to make one act safe: a rule
that deletes by itself. A rule can't know whether a match is the filing's newest revision or old history that a writer delivers again, so it guessed from watermarks, and each
guess needed a state for the case in which it was wrong. Three rounds of [added states](seals-without-guesses.md) did not end the bugs.

## Options

| Option | Result |
| --- | --- |
| Mend each bug with another state | Tried three times. The page on seals grew to 157 lines, and 16 bugs were left |
| Keep veils, and drop only the deletes | A veil hides one put and spares a correction under the same revision. Vectors name only their revision, so nothing can tell the draft's from the correction's. Four of the bugs are that |
| **No rule deletes, and a doubt hides whole revisions** | Chosen. The doubts of 0.5.0 already carried what it needs, so the store got no new state |

A model in Python came first: three writers, lag, late and repeated requests, holds, receipts, restores and imports, with a judge that knew no nonces. It passed 30,000 histories, and caught each of
29 mutants. [A smaller one](../crates/base/seals/tests/histories.rs) runs the real verdict and decisions.

## The design

1. A rule stands until it is lifted, also with `--through`.
2. Every matching text is saved with a doubt whose nonce is a hash of the rule, the revision and the digest. That reads no state, so doubts merge by union, and a replay undoes no release.
3. A release of revision H withholds through H-1 in the same commit, or the draft's vectors would show. It is refused if another text of revision H or higher was caught.
4. A decision to seal withholds all later revisions, since no later rule can read what it destroys. The first draft lacked this, and an old bug's script showed it.

## What building it taught

| Guess | What was so |
| --- | --- |
| A sweep can pass over a filing that its rule withholds already | A writer's put may have raised that doubt, while an earlier draft of the same revision has none. A release would then show the draft's vectors. So a sweep lists every match, and leaves out only the very facts that are known |
| A sweep needs no cursor, since what is sealed is not listed again | No longer true. A gateway now remembers its place for the calls that have no cursor |
| A decision needs the leader to check that the filing is unchanged | It names only listed doubts, and a later match has its own. The check went, with the leader's 64 MB of recent changes |
| A repeated rule can simply do nothing | An operator may repeat an imported rule, and the other cluster's lift must not end that. A second order would withhold all that was released, under new nonces. So both stand, and only the older raises doubts |
| Sealing always withholds the next revision | After a release, only the old vectors may be left to seal. The released text is there for later rules to read, so it stays shown |
| Overlapping rules can share a few doubts | Releasing one rule's matches would show another's. Each rule raises its own, and a batch with over 50,000 is refused |

**The upgrade.** An ended `--through` seal had left only hashes, and a rule may have been lifted just so that corrections could pass. Both test puts again until they are lifted anew. That lift is
a new kind of end under the same id, so files, backups and audit logs carry it as they carry any end. Every standing rule is swept again, since 0.5.0 left other spellings shown.

**Other spellings** are matches now, so the list of them had to be whole. A value is compared as a reader sees it: normalised, without invisible characters, with one kind of space, dash and quote,
and with Cyrillic and Greek letters that look Latin. Accents still count, since a reader can tell `Pena` from `Peña`. Unicode's table of confusables was considered and not used: it also joins `1` with `l`
and `rn` with `m`, and does not commute with letter case.

## What it costs

A correction needs a higher revision, and under `--forever` a release. Nothing is erased until someone settles it as sealed. Withheld rows stay in the index: on 0.5.0, with 50,000 of 100,000 short filings
withheld, a search took 1.8-2.2 ms of shard CPU, against 0.9-1.0 with them deleted, and each took 1.2 kB of memory.
