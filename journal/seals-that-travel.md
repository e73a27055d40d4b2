# Seals that travel

**Problem.** In 0.5.0 a seal meant something different in each cluster. A veil went by stamps, which two clusters give differently. So an import read every row that a veil
concerned, compared digests, and failed if it was unsure. A restore asked the old cluster about each matching row, noted which vectors had been replaced, and made a last pass for rows that had
met no veil. Receipts had a verdict of their own. Five of the known leaks were in those paths, and each fix had added a kind of note.

**Choice.** A withholding is now a hash of a rule, a revision and a text, so every cluster arrives at the same one. That leaves three small jobs.

| Path | What it does now |
| --- | --- |
| Import | A union, with no look-up. Deletes and withholdings go first, then rules and their sweeps, and releases last |
| Restore | The same union. Each row then passes the writers' verdict, with the rules that were lifted since the backup added |
| Receipt | It goes by the filing's facts. A rule that came later also tests the receipt's own copy of the fields |

## What was weighed

- **Releases before the sweeps of an import.** A released text would then never be hidden for a moment, and the new cluster's holds would keep it. But a release can end
  a fact that was all that hid another text, which only an imported rule matches. `an_import_releases_nothing_before_its_rules_are_swept` has that story. Releases go last, and holds pay.
- **No last pass in a restore.** The first plan was to mark old seals as imported, and let gateways sweep for them. That sweep can't tell a restored row from a writer's, so it would
  withhold filings that had rightly arrived after a `--through` seal. It would also have changed which receipts the seals of 0.3.0 bind. The pass stays, in about 30 lines. It runs only if the
  cluster had rows before it had the rules, or if the rules changed meanwhile.
- **"That very text" in a receipt.** Equal stamps are not enough, since a released text that is sent again gets a new one. A digest in the receipt would be exact, but every search
  with a receipt would read and hash each hit's whole text. The store already keeps the stamp since which a row is unchanged, for `since`. So a hit passes if its stamp lies
  between that one and the row's own. That holds only within one history: after a restore, the old cluster may have had another text between the two. There it must equal one of them.
  0.5.0 took any lower stamp as proof, which a restored draft has too.
- **A lift with no known outcome** in an audit log made the import fail, since either guess could do lasting harm. Now the rule stands, which can be undone, and the command says so.
  For the same reason a follower takes back a rule whose lift a forced recovery lost, and `seals confirm` is gone.
- **`settle --rule`** could decide on every filing that the rule withholds. With `--public` that would release another rule's match, and with `--sealed` it would destroy revisions above
  a `--through`. It passes over those filings and names them.

## An audit log that was copied early

Gateways already note each other's last events, which does nothing for a sole gateway or for copies that were all made at once. A stop event settles it, but a log is needed most
after a gateway was killed. Asking for the operator's word in every such case would teach people to give it always. Two more proofs cost little:

| Proof | Weighed instead |
| --- | --- |
| The same file goes on with that gateway's next run | |
| The file is the very one that the gateway wrote, by its device, inode, birth and the machine's boot | A lock on the live file. It ends with the process, so it says nothing after a kill |

The boot is in there because a snapshot of a disk keeps the other three. The first version failed a test: a new run whose first line filled the file began in the next one, so nothing closed
the run before it. A gateway now names itself in the file that it leaves too.

A copy from between two runs still looks whole. So does the absence of a whole gateway's log, if no other gateway heard of it.

## A store that ignores conditions

`backup create` tried only conditional writes that should succeed. It now also sends two that must be refused, and reads the file back; so does each follower. The `If-Match` has a real, outdated tag,
which also catches a store whose tags don't change with the contents. The manifest had the same flaw as the seals file: an abandoned run's could land late and replace a followed backup's. It is now written only if none exists.
