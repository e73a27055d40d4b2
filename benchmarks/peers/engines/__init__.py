"""One module for each engine. Each imports its engine's package, so only the one in use is imported."""
