//! The shard node: follows the log into one partition and serves it.
