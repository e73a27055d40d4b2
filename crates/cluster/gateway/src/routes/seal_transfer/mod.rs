//! Carrying seals from one cluster to another. They name filings by key, so any number of partitions can take them.

mod export;
mod import;
