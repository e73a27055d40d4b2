//! Field columns and the filters that run on them.
