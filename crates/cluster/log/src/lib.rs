//! The log node: batch store and sequencers, and their client.
