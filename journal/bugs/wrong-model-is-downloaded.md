# A model of the wrong kind was refused only after its download

## Cause
All of a model's files were fetched before any was read.

## Fix
The small files are fetched first, and pass the same checks as at loading. With two models, both are checked before either's weights are fetched.
Precision is read from the start of the weights themselves, since `config.json` need not state it.

## Test
The encoder's `tests/download.rs`.
