//! Real clusters of processes, driven over HTTP as any client would. Requests are written as plain JSON, so
//! that these tests also pin the API's names.

mod alerts;
mod analyst;
mod audit;
mod backup;
mod bad_input;
mod bench;
mod check;
mod closure;
mod commands;
mod cursors;
mod earlier_readings;
mod erasure;
mod exhaustive;
mod failover;
mod faults;
mod harness;
mod holds;
mod imports;
mod keys;
mod lag;
mod late_calls;
mod limits;
mod marks;
mod memory;
#[cfg(feature = "encoder")]
mod models;
mod no_trace;
mod promises;
mod ranking;
mod receipts;
mod replays;
mod restart;
mod retention;
mod scores;
mod seal_meanwhile;
mod seal_rules;
mod seals;
mod splits;
mod staleness;
mod stored_past_seals;
mod stored_seals;
mod sweeps;
mod upgrades;
mod values;
mod veils;
