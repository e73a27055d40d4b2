# A text that made the splitter panic would have stopped its partition for good

## Found by
A model that reviewed the code.

## How it showed
It has not. No such text is known.

## Cause
Texts were first split after they were confirmed, on every replica and at every start, and any panic aborted.

## Fix
The gateway splits each text on trial, and answers 400 if that panics. A resplit leaves such a text under its earlier rules, so the partition serves, although that job then never ends. Release builds now unwind, and a hook aborts on every other panic. Indexing only the words before the panic was rejected, since searches would miss the rest in silence.

## Test
`a_panic_ends_only_its_own_trial` and `a_text_that_breaks_the_splitter_is_refused_by_name`. The resplit has none.

## Cost
Each text is split once more, on the gateway.
