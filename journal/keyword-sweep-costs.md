# What a keyword sweep costs

See [sweeping sketches](keyword-sketches.md).
