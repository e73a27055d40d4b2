# A new follower's lag counted as none

## Found by
A tester, a model, on e40569fe.

## How it showed
`encode --follow` was started after an import. An edit went without vectors for 8 s, and a search with a limit of 2 s was answered.

## Cause
It sent no watermark until it had encoded the whole library, and a writer that has never sent one holds nothing back.

## Fix
It begins with a watermark in 1970, in each index that does not know its name.

## Test
`encoding::a_text_that_is_set_back_is_encoded_again_and_a_new_follower_vouches_for_nothing`.

## Cost
Searches with a limit on staleness are refused until a new follower has caught up. After an import, `--trust-vectors` makes that short.
