//! Real clusters of processes, driven over HTTP as any client would. Requests are written as plain JSON, so
//! that these tests also pin the API's names.

mod alerts;
mod analyst;
mod audit;
mod audit_faults;
mod backup;
mod bad_input;
mod bench;
mod briefs;
mod check;
mod closure;
mod commands;
mod cursors;
mod deciding;
mod earlier_readings;
#[cfg(feature = "encoder")]
mod encoding;
mod erasure;
mod exhaustive;
mod failover;
mod faults;
mod feeding;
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
mod patches;
mod promises;
mod ranking;
mod receipts;
mod related;
mod replays;
mod restart;
mod retention;
mod scores;
mod seal_meanwhile;
mod seal_rules;
mod seals;
mod splits;
mod staleness;
mod stored_lives;
mod stored_past_seals;
mod stored_seals;
mod stored_veils;
mod sweeps;
mod upgrades;
mod values;
mod walls;
