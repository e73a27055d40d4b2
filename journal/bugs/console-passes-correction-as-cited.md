# The console showed a correction as the cited text

## Found by
An independent test of import and the clients.

## How it showed
A cited filing was imported again under the same revision. Once the commits had expired, its link opened the new text with no warning, and put a passage of it under the cited snippet.

## Cause
The console compared revisions alone, even when it had fallen back to the newest commit.

## Fix
Only a filing that was read at the search's commit counts as the ranked one. Any other has a warning, which says if its revision, snippet or fields differ, and gives the list no passage.

## Test
`test_a_correction_under_the_same_revision_never_passes_for_the_cited_text`.

## Cost
Without a hold, a filing that is opened a minute after its search has a warning even if it is unchanged, and an old link has no further passages.

## What failed
Comparing the snippet alone misses a correction elsewhere in the text, and a receipt has no hash of the whole.
