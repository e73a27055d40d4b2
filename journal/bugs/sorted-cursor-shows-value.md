# A sorted cursor held a hit's value in clear

## Found by
A model that read the documents and the journal of e40569fe.

## How it showed
Decoding the cursor gave the last hit's key and its value in the sorted field, also to someone behind a wall, or after a seal.

## Cause
Cursors were signed, and not encrypted.

## Fix
From level 8 on, the cursors of sorted lists and of walled callers are padded and encrypted with AES-256-GCM-SIV.

## Test
`cursors::a_sorted_cursor_hides_its_value_and_cannot_be_altered`, in the tests of a cluster.

## Cost
Such a cursor has about 500 characters.
