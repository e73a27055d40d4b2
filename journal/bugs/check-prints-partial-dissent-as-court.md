# The command printed a partial dissent as it printed the Court

**Found by** a model that tested e40569fe, with `counsel/partial_dissent_prints_as_majority`.

**How it showed.** Both were a bare `quoted at 101`.

**Cause.** It printed nothing for the majority, and nothing for an unknown part.

**Fix.** It prints `majority` or `part unknown`.

**Test.** `strict_passes_only_what_was_tested…` in `crates/tools/cli/tests/cluster/briefs.rs`.

**Cost.** None.
