# An erasure kept a draft that had expired before its seal

## Found by

A model that tested 0.4.0 from outside.

## How it showed

A draft was corrected over a minute before its docket was sealed. Its words were in the shards' files after `erase --wait`.

## Cause

A file was rewritten only for garbage under a tombstone or a veil, and a sweep veils no expired row.

## Fix

An erasure drops all garbage.

## Test

`an_erasure_removes_an_expired_draft_that_has_no_tombstone_or_veil`. It was not run without the fix. The finder's script passes.

## Cost

Under steady edits, each erasure rewrites nearly every file, automatic ones too. That has not been measured.
