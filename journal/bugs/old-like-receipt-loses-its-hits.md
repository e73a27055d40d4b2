# A `like` receipt of 0.6.0 lost its hits to a seal from before it

## Found by
A tester, a model, in a second look at the fixes of walls. No release has it.

## How it showed
A filing was redacted: revision 1 was sealed and 2 put. An analyst then took a receipt of the filings like it. After the upgrade, that receipt opened with every hit withheld.

## Cause
Such a receipt lacks its source's revision, so it was taken to be the first, which every seal covers.

## Fix
From level 8 on, a shard tells in which commit each index got its row. If all three are no newer than the receipt's commits, their revisions are the ones that were searched from.
A delete's commit would have covered more cases, but the store lowers those once they are old. Stamps prove nothing, since a put can land long after its stamp.

## Test
`a_source_of_unknown_revision_is_sealed_with_any_unless_its_rows_are_as_old_as_the_search`, in the gateway. The whole case was run by hand, from 0.6.0's program.

## Cost
Two more numbers in a filing's standing. The hits are still withheld at level 7, after a restore or a loss of commits, and once a writer has given the source a new row. [No fix is possible](../limits-of-walls-and-seals.md#old-receipts-of-like-and-cites) for most of that.
