# A walled draft's vectors gave its text

## Found by
A tester, a model, on e40569fe.

## How it showed
A correction changed a text and moved it behind the wall, and its vectors came first. An analyst read them by id and matched each to its nearest word. Her hold kept that moment.

## Cause
Texts and vectors were paired by their revision and by the times of their corrections. Nothing said which draft a vector was made of.

## Fix
From level 8 on, a put of vectors may name its text by a hash. Its first eight bytes go in front of the put's content, so logs, backups and handovers carry them unread, and a segment keeps them in a column. Behind a wall, vectors pass only beside a text with that hash. Those that name none pass only if neither half was ever corrected. The comparison of clocks stays for level 7 alone.

## Test
`walls::drafts`, in the tests of a cluster.

## Cost
Eight bytes a row, in segments that have any hash. A walled search hashes each text that it first considers, once for each segment, and keeps eight bytes a keyword row; this was not timed. Walled callers lose corrected filings from searches of vectors until those come with a hash.
