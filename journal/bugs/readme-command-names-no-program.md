# The README's first command did not run

**Found by** running the README's commands in a fresh clone.

**How it showed.** `cargo run --release -- demo` said that it could not determine which program to run. 0.2.0 has the same two programs and the same manifest.

**Cause.** The workspace has `tidemark` and `tidemark-sim`, and neither was the default. Every test and script names its package, so none met that.

**Fix.** `default-run` in the command's manifest.

**Test.** `scripts/lint` asks Cargo for the default. Running the command itself would build the release a second time, with the whole workspace's features.
