# A wall around `M-7` showed `m-7`

## Found by
A model that read the documents and the journal of e40569fe.

## How it showed
Behind `{"$not": {"matter": "M-7"}}`, a filing whose matter was typed `m-7`, or with another dash, was shown. A rule would have withheld it.

## Cause
A wall was tested like a search's filter, so a value in doubt failed the inner condition and passed the `$not`.

## Fix
A row passes a wall only if it does so under every reading of its values. Each `$not` turns that test into a rule's, and a second one turns it back. Shards and receipts both do so.

## Test
`walls::a_wall_hides_other_spellings_of_what_it_excludes`, in the tests of a cluster.

## Cost
A wall reads the distinct values of the fields under its `$not`, once for each segment. While 0.6.0's nodes still run, those show the other spellings.
