# Receipts: the answer travels with the citation

## The problem

A citation was a hold and a search to run again. But a seal frees a place among the candidates, so sealing a filing that
nobody saw changes the page. With 1% of a corpus sealed, none of it a shown hit, 8 of 100 reranked pages lost an unsealed hit
and 61 of 100 fused pages changed. The console then said that the cited filing had been sealed, which was false. A hold also
had to be placed within 60 s, took one of 10,000 places, and did not survive a restore.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
| --- | --- |
| Run the search again under the seals of its time, as a cursor does | Needs a hold for years, and the sealed rows' scores, which an erasure removes. No restore keeps old commits. |
| Ids, revisions and scores in the receipt; fetch the fields again | Short, but an edit removes the cited revision's fields and snippet once its view has gone. |
| Keep answers in the cluster, and hand out an id | The shortest link. But the console asks with every search, which makes each a write, kept for ever, that backups and erasure must handle. |
| The whole answer, signed | Whoever has the link could read a hit after it is sealed. |
| The whole answer, compressed and encrypted | Chosen. It depends on nothing but a key. |

The price is length: 3.1-3.8 kB for ten real hits with snippets, against 1.1-1.4 kB without.

## Choices inside it

- **JSON contents.** The API's types keep gaining keys, and a format without field names would need a frozen copy for each.
  A test opens a stored receipt, so that a new required key fails there.
- **A checksum beside the cipher's tag.** The tag can't tell a link that was cut short from another cluster's, and the reader
  must do different things about them. A key id would too, but would show which receipts share a cluster.
- **The key is made on first demand,** by a command that changes nothing the second time. That covers new and upgraded clusters in one way. A backup
  demands it as well; otherwise one taken before the first receipt would open none.
- **The console's link has every page down to the cited hit.** With only the last page, the rank in the link would be a bare claim.
  The rank comes first in the link, so a cut between two receipts is noticed.

## Wrong guesses

- After a restore that lacks seals, a hit first counted as known if the cluster held its revision or a later one. That leaks: cite
  revision 2 after the backup, redact it with revision 3, lose the seal, and import the source again. Demanding the exact revision always would
  withhold every filing edited between an old receipt and the backup. So the key carries the backup's times, and only newer receipts need the exact revision.
- The receipt first held the parsed request, written out again. A filter's `1.1` came back as `[1.1]`, and vectors in base64. It holds the bytes that were sent.
- The console first opened every page's receipt at each click and each new page: about 20,000 calls to page through 2,000 hits. A click opens one.

## A forced recovery

It can lose a filing together with its seal, and the receipt, which carries its hits, then showed that filing. It is the case of a
restore with missing seals, except that the cluster goes on making receipts with the same key.

| Option | Verdict |
| --- | --- |
| Mark the key as a restore does, and make a new one | A backup from before the recovery would open none of the later receipts |
| Mark a stretch of time as lost | Its end rests on clocks |
| Mark after the recovery, from the recovered state | A command that is cut short leaves the indexes answering and the key unmarked |
| Receipts carry the count of recoveries. The map's group restarts first and takes the mark | Chosen |

The mark's time is read from the survivor's log and not from its state, which after a restart can be a snapshot that is minutes old.
Otherwise a recovery that loses nothing would withhold edited filings. Opening a receipt asks for the ring each time, since a gateway's copy might lack the mark.

## Lifting a rule

A hit whose cited revision had expired before a rule was made, in a filing that has since stopped matching, is withheld only while the rule
stands. That looked like a breach of "lifting unseals nothing". But nothing ever sealed that revision: no index could know that it matched.
A receipt must show its hits less those that are sealed or match a rule, so withholding it after the lift would be the fault. Remembering lifted
rules would also withhold, for ever, filings that matched one only after it was lifted. What a rule did seal stays withheld, and a test holds both.

## Sizes under 0.2.0

These are for three plain-word searches of real opinions with blank vectors. A
query's own vectors add to them.

| Page | Receipt |
| --- | --- |
| 10 hits | 1.1-1.4 kB |
| 10 hits with snippets | 3.1-3.8 kB |
| 100 hits with snippets | 22-25 kB |
| 1,000 hits with snippets | 179-217 kB |
