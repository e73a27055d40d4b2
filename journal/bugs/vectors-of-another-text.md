# `import` and `encode` left a filing with the vectors of another text

## Found by
A tester, a model, on e40569fe.

## How it showed
A filing was patched while an import brought another text for it. The text lost, and its vectors were saved.
The follower kept a draft's vectors for good if a text was corrected, set back and corrected again, or if an import's text was undone between two rounds.

## Cause
Import sent texts and vectors side by side. The follower skipped a filing whose text looked like the one that it believed the vectors were made of, which assumed that it had seen every version and that nobody else writes vectors.

## Fix
Import sends a batch's vectors after its texts, and leaves out those of texts that lost. The follower's guess is deleted, so it encodes every changed filing.

## Test
`imports::stamps::a_line_whose_text_loses_leaves_no_vectors`, and `encoding::a_text_that_is_set_back_is_encoded_again_and_a_new_follower_vouches_for_nothing`.

## Cost
A batch of an import takes two waits in place of one, so 16 are in flight in place of 8. That was not timed.
A patch now costs its filing's encoding. To spare that, `changes` would have to say whether the vectors' hash is the text's.
