# Lifted rules and other spellings; receipts in a view that lags

The outside check with `--clerks` raised two flags. Both guesses at their causes were right.

## A lifted rule matched less than it had

A standing rule matches by `Filter::may_match`. A lifted one kept a hash of each value as it was typed, and tested its ranges exactly. So receipts, restores, handovers and
the sweep for old seals all lost the other spellings at a lift: dashes, letter case, lists in one text, `12.50` for 12.5, odd dates, and the rounded numbers of 0.2.0.

| Option | Verdict |
| --- | --- |
| Keep the filter in clear | An erasure promises to remove it |
| Hash the row's plain form, and change nothing stored | It mends a rule for `99-43179`, but not one for `99–43179`, which was the flag |
| Store only the plain form's hash | A text and a number need two readings, and a catch could no longer say `rule` or `value` |
| **Add a hash for each reading to the same list** | Chosen. No format changes, and a plain value still takes one hash. Others take two or three |

Both tests now use one definition, `likeness::Reading`, so they can't drift apart. That makes `likeness::plain` part of the stored format, and a test pins its hashes.

Logs of earlier releases still replay to the old hashes. The wider ones could have been made there, but a voter that replays and one that reads a snapshot would then differ.
Those old hashes can't be widened, so the row offers its plain form, its capitals and its items as they are seen. A rule for `99–43179` that ended under 0.5.0 still misses `99-43179`.

## A receipt withheld a released hit

Withholdings bind at the barrier's commits, and releases only at the view's. When the last replica that is up to date dies, the view steps back, and the hit was withheld until the other caught up.
A lagging vector index did the same, since the test that searches show the cited text needs the filing to be eligible.

| Option | Verdict |
| --- | --- |
| Always wait for all that is acknowledged | Every receipt would be refused while any index lags by 5 s, though most withhold nothing |
| Let releases bind at once too | A view that lacks the correction would show the draft |
| Wait for any hit that is not plainly shown or sealed | Built first. The log ticks, so under a steady lag of 20 s a released hit got 503 for ever, as would a withheld one |
| **Wait only if the lag may hide the hit** | Chosen. A shard notes releases before it applies them, and so says what `stays_withheld`. Only a hit whose release or put is still to be applied is judged again at the first barrier's commits, or gets 503 |

## Not done

After a restore or a forced recovery, a receipt can still withhold a released hit whose text was sent again. A digest in the receipt would mend that, but each search with a receipt would then
unpack and hash every hit's whole text, a hit would grow by 16 bytes that don't compress, and the receipts that exist would gain nothing.
It was [mended later](bugs/receipt-withholds-a-resent-text.md) with no digest.
