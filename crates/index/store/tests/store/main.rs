//! The store, through its public calls alone.

mod audits;
mod cold;
mod crashes;
mod crowds;
mod erasure;
mod exhaustive;
mod few_matches;
mod filtered;
mod history;
mod later_seals;
mod layouts;
mod left_out;
mod long_texts;
mod missing_since;
mod model;
mod queries;
mod random;
mod replays;
mod resplit;
mod retention;
mod rot;
mod scenarios;
mod stamps;
mod stress;
mod tombstones;
mod veils;
