# Import is exact, or refuses

## A late request undid a correction

With one of two gateways frozen, 96 filings were each imported as a draft and then as a correction, at the default revision.
When the gateway woke, it saved requests that had long been retried elsewhere, and drafts came back: up to 10 of the 96, and 1 in
the run that was made beside the fix.

| Option | Why not |
| --- | --- |
| The time as the default revision | Importing a file again would lift a `seal --through`, and the source's own revisions would always lose |
| Read the held revision and add one | It can't tell a correction from an old file imported again, which would undo a redaction |
| Refuse a changed text at the same revision | It breaks the documented "the later wins", and replacing blank vectors |
| A deadline that the gateway checks | The gateway may freeze just after the check |
| Bound the commit that a write may land in | Chosen. Orders already expire at a commit, so the log needed no new state |

A write says `land_within` 100 commits of its session. After an attempt with no answer, the client sends empty writes until the index
is past that commit. The same experiment then gave 0 drafts, and the slowest of the 192 imports took 2.7 s. At first only a running
import waited. One that was killed left the same hole, so it leaves a mark in the cache, and the next import waits for it.

## Quotes

The `csv` crate takes any bytes and has no strict mode, so an open quote joined rows in silence. A checker beside it would have been a
second parser, so one strict reader replaced it. Strictness alone was a wrong guess: a TSV whose cell is `"A whole quotation."` is
valid both ways, and loses its quotes. Files with tabs or bars must therefore show that they quote, or the user must say.

The opinions in the test data, cut into 148,334 lines, were written as plain TSV, as quoted TSV and as CSV, and whole with backslash
escapes. The quoted files read exactly with no option. The other two were refused, and read exactly with the option that the message names.

## Ids from file names

Making the id from the whole path would have been simplest. It was rejected because a sealed `complaint.txt` would come back under
a new id. Import keeps its ids, and compares with what the cluster holds. To let a user edit a file and import it again, the cache keeps a hash of each
path with its text.

## Slow links

Import has up to 24 requests in flight, so on a slow link each one falls under the gateway's least rate. Halving the batches does not help
a single large filing. After one slow failure, parts go one at a time, sized to take 2 s. Through a relay of 500 kB/s, 12 MB took 45 s,
and with one stall of 15 s it took 19 s. Both failed before. These are single runs of a debug build on a busy machine.
