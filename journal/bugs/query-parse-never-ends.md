# One query held a gateway's thread for hours

## Found by
An independent test of the gateway with extreme requests.

## How it showed
`(.)(.)(.)… filing` took 14 s to parse at 120 KB, and four times as long at twice the size. Meanwhile large reads, long searches and exports of seals got
no answer at all, not even at their deadlines.

## Cause
For each stretch of signs the lexer looked back to the last space, which was the start of the query. The check for a link did the same for each word.
And four of the five waits for the gateway's few threads for heavy work had no deadline.

## Fix
Both look back through one function, which stops after 256 bytes. A query may have 256 KiB, for its 1,024 words. Every wait for those threads
goes through `heavy::off_thread`, which needs a deadline, and a search's `timeout_ms` now covers its parse.

## Test
The text crate's `repetition.rs` feeds every pair of 33 signs and words, in turn and in runs, to the parser, the reader of filings and the maker of snippets,
and bounds the thread's CPU time. Before the fix the parser took 1.4-2.8 s on the first five that failed, against a bound of 0.5 s.
The other two readers passed as they were. `work_waits_for_a_thread_only_until_its_deadline` covers the waits.

## Cost
A query of over 256 KiB gets 413, though it may have few words.

## What failed
Bounding the look back was meant to be the whole fix. But the rules for citations also read a word, or the signs before it, once for every other word, which
at 8 MiB is billions of steps with no square law in sight. That came from reading, and is the reason for the limit on bytes. The limit's first message
named only bytes, and the test of limits rightly failed: a query of a million words should be told about words.
The deadline at first also cut off work that had begun, so on a very busy machine a huge filter got 429 where it was about to get its 413.
