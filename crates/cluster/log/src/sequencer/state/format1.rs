//! Reads ticks and snapshots of format 1.
//!
//! The types here are copies of those that wrote it, and never change. A new field of the live types gets its value
//! for old data in the conversions at the end.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, de::DeserializeOwned};
use tidemark_core::{
    Allowances, Commit, CommitStamp, Commits, Index, Level, Timestamp,
    record::{self, BatchRef, Delete},
};
use tidemark_wire::{Address, log};

use super::{clocks, history, holds, retention::Retention};

#[derive(Deserialize)]
struct Tick {
    index: Index,
    time: Timestamp,
    since: Option<(Commit, u64)>,
    retention_ms: u64,
    checkpointed: Commit,
    unwanted: Commit,
    slack_bytes: u64,
    orders: Vec<Order>,
}

/// Follows a tick, except in the oldest logs.
#[derive(Default, Deserialize)]
struct TickTail {
    leads: Vec<(String, u64)>,
    readings: Readings,
}

#[derive(Default, Deserialize)]
struct Readings {
    monotonic_ms: u64,
    voters: Vec<(Address, Timestamp)>,
}

#[derive(Deserialize)]
struct Order {
    id: u128,
    expires: Commit,
    action: Action,
}

#[derive(Deserialize)]
enum Action {
    Write { batch: Option<BatchRef>, copies: u8, deletes: Vec<Delete>, watermarks: Vec<(String, Timestamp)> },
    RemoveWriter(String),
    PlaceHold { id: String, label: String, at: Commits, ttl_ms: u64 },
    ReleaseHold(String),
    Follow { name: String, copied: Option<Commit> },
}

#[derive(Deserialize)]
struct State {
    newest: CommitStamp,
    history: History,
    retention: Retention,
    holds: Holds,
    writers: BTreeMap<String, Timestamp>,
    decided: BTreeMap<(Commit, u128), Result<CommitStamp, Rejection>>,
}

/// Follows a state, except in the oldest snapshots.
#[derive(Default, Deserialize)]
struct Clocks {
    last: Readings,
    leads_ms: BTreeMap<String, u64>,
    arrivals: BTreeMap<String, Timestamp>,
    setbacks: Vec<(Timestamp, u64)>,
    slipped_ms: u64,
    leads: Vec<(Commit, u64)>,
}

#[derive(Deserialize)]
struct History {
    records: VecDeque<Record>,
    dropped: Commit,
    trimmed: Commit,
    backlog_bytes: u64,
    followers: BTreeMap<String, Commit>,
}

#[derive(Deserialize)]
struct Record {
    stamp: CommitStamp,
    previous_hash: u64,
    batches: Vec<BatchRef>,
    deletes: Vec<Delete>,
    floor: Commit,
    held: Option<Vec<Commit>>,
}

#[derive(Deserialize)]
struct Holds {
    by_id: BTreeMap<String, (Hold, u64)>,
    announced: BTreeSet<Commit>,
    next_change_ms: u64,
}

#[derive(Deserialize)]
struct Hold {
    id: String,
    label: String,
    at: Commits,
    expires: Timestamp,
}

#[derive(Deserialize)]
enum Rejection {
    OrderExpired,
    TooManyWriters { limit: u32 },
    TooManyHolds { limit: u32 },
    TooManyFollowers { limit: u32 },
    CommitExpired { index: Index, wanted: Commit, oldest: Commit },
    CommitAhead { index: Index, wanted: Commit, newest: Commit },
    NotFound,
}

/// Reads a value, and the tail that follows it unless the bytes end there.
fn with_tail<T: DeserializeOwned, Tail: DeserializeOwned + Default>(
    bytes: &[u8],
) -> postcard::Result<(T, Tail)> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    Ok((value, if rest.is_empty() { Tail::default() } else { postcard::from_bytes(rest)? }))
}

pub fn tick(bytes: &[u8]) -> postcard::Result<super::Tick> {
    let (tick, TickTail { leads, readings }) = with_tail(bytes)?;
    let Tick { index, time, since, retention_ms, checkpointed, unwanted, slack_bytes, orders } = tick;
    let order = |Order { id, expires, action }| Arc::new(log::Order { id, expires, action: action.into() });
    Ok(super::Tick {
        level: Level::L1,
        index,
        time,
        since,
        retention_ms,
        trim: history::Trim { checkpointed, unwanted, slack_bytes },
        orders: orders.into_iter().map(order).collect(),
        leads,
        readings: readings.into(),
    })
}

pub fn state(bytes: &[u8]) -> postcard::Result<super::State> {
    let (State { newest, history, retention, holds, writers, decided }, clocks) = with_tail(bytes)?;
    let Clocks { last, leads_ms, arrivals, setbacks, slipped_ms, leads } = clocks;
    let writer_clocks = leads_ms.into_iter().filter_map(|(name, lead_ms)| {
        let (highest, arrived) = (*writers.get(&name)?, *arrivals.get(&name)?);
        Some((name, clocks::WriterClock { highest, highest_lead_ms: lead_ms, lead_ms, arrived }))
    });
    let allowances = Allowances::from_steps(setbacks, slipped_ms, leads);
    let clocks = clocks::Clocks { last: last.into(), writers: writer_clocks.collect(), allowances };
    Ok(super::State {
        newest,
        history: history.into(),
        retention,
        seal_orders: Default::default(),
        fence: Default::default(),
        erasures: Default::default(),
        recoveries: Default::default(),
        provenance: Default::default(),
        last_third_commit: newest.commit,
        last_earlier_commit: newest.commit,
        ranking: Default::default(),
        lack: None,
        rehearsed: Default::default(),
        levels: Default::default(),
        refill_causes: Default::default(),
        last_fourth_commit: newest.commit,
        lifts: Default::default(),
        holds: holds.into(),
        writers,
        decided: decided.into_iter().map(|(key, outcome)| (key, outcome.map_err(Into::into))).collect(),
        clocks,
    })
}

impl From<Readings> for clocks::Readings {
    fn from(Readings { monotonic_ms, voters }: Readings) -> Self {
        Self { monotonic_ms, voters, watched_ms: 0 }
    }
}

impl From<Action> for log::Action {
    fn from(action: Action) -> Self {
        match action {
            Action::Write { batch, copies, deletes, watermarks } => Self::Write(log::Write {
                screening: log::Screening::default(),
                text_bytes: 0,
                batch,
                copies,
                deletes,
                watermarks,
            }),
            Action::RemoveWriter(name) => Self::RemoveWriter(name),
            Action::PlaceHold { id, label, at, ttl_ms } => {
                Self::PlaceHold { id, label, at, ttl_ms, owner: log::Owner::Unknown }
            }
            Action::ReleaseHold(id) => Self::ReleaseHold { id, owner: None },
            Action::Follow { name, copied } => Self::Follow { name, copied },
        }
    }
}

impl From<History> for history::History {
    fn from(History { records, dropped, trimmed, backlog_bytes, followers }: History) -> Self {
        let records = records.into_iter().map(|record| Arc::new(record.into())).collect();
        Self { records, dropped, trimmed, backlog_bytes, followers }
    }
}

impl From<Record> for record::Record {
    fn from(Record { stamp, previous_hash, batches, deletes, floor, held }: Record) -> Self {
        let held = held.map_or(record::HeldChange::Same, record::HeldChange::All);
        Self {
            stamp,
            previous_hash,
            batches,
            deletes,
            floor,
            held,
            is_of_earlier_release: true,
            ..Self::default()
        }
    }
}

impl From<Holds> for holds::Holds {
    fn from(Holds { by_id, announced, next_change_ms }: Holds) -> Self {
        let owned =
            [(log::Owner::Unknown, by_id.len())].into_iter().filter(|(_, count)| *count > 0).collect();
        let by_id = by_id.into_iter().map(|(id, (hold, ends_ms))| (id, (hold.into(), ends_ms))).collect();
        Self { by_id, owned, announced, next_change_ms }
    }
}

impl From<Hold> for log::Hold {
    fn from(Hold { id, label, at, expires }: Hold) -> Self {
        Self { id, label, at, expires, owner: log::Owner::Unknown, created: None }
    }
}

impl From<Rejection> for log::Rejection {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::OrderExpired => Self::OrderExpired,
            Rejection::TooManyWriters { limit } => Self::TooManyWriters { limit },
            Rejection::TooManyHolds { limit } => Self::TooManyHolds { limit },
            Rejection::TooManyFollowers { limit } => Self::TooManyFollowers { limit },
            Rejection::CommitExpired { index, wanted, oldest } => {
                Self::CommitExpired { index, wanted, oldest }
            }
            Rejection::CommitAhead { index, wanted, newest } => Self::CommitAhead { index, wanted, newest },
            Rejection::NotFound => Self::NotFound,
        }
    }
}

#[cfg(test)]
mod tests {
    /// Sixty ticks with every action, the hashes that they gave when they were written, and the snapshot after
    /// thirty of them. The first 15 ticks and the first of the two snapshots have no tail.
    type Sample = (Vec<Vec<u8>>, Vec<u64>, [Vec<u8>; 2]);

    #[test]
    fn old_ticks_replay_to_the_same_hashes_from_the_start_and_from_a_snapshot() {
        let (ticks, hashes, snapshots): Sample =
            postcard::from_bytes(include_bytes!("format1/sample.bin")).unwrap();
        let from_snapshots = snapshots.map(|snapshot| super::state(&snapshot).unwrap());
        for mut state in from_snapshots.into_iter().chain([Default::default()]) {
            let done = state.newest().commit.0 as usize;
            let replayed = ticks[done..].iter().map(|tick| state.tick(super::tick(tick).unwrap()).stamp.hash);
            assert_eq!(replayed.collect::<Vec<_>>(), hashes[done..]);
        }
    }

    #[test]
    fn a_tail_that_is_cut_short_is_an_error() {
        let (ticks, ..): Sample = postcard::from_bytes(include_bytes!("format1/sample.bin")).unwrap();
        assert!(super::tick(ticks[20].split_last().unwrap().1).is_err());
    }
}
