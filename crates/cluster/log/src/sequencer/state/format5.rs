//! Reads snapshots of formats 2 to 5, which versions 0.2.0 and 0.3.0 wrote.
//!
//! Each of those formats added fields at the end of the state. A part whose live type still has the same encoding is read
//! as that type, and the others have their copies here.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tidemark_core::{
    Commit, CommitStamp, Commits, Fence, PerIndex, Revision, Timestamp, WholeThrough, stored::or_default,
};
use tidemark_seals::{
    OrderBook, RuleId,
    earlier::{PastSeal, RuleBook},
};
use tidemark_wire::{erasure::Erasures, log::Awaited};

use super::{
    Clocks, History, Holds, Outcome, RecoveryBook, Retention,
    provenance::{self, Provenance, Restored},
};

#[derive(Deserialize)]
struct State {
    newest: CommitStamp,
    history: History,
    retention: Retention,
    holds: Holds,
    writers: BTreeMap<String, Timestamp>,
    awaited: Option<Awaited>,
    decided: BTreeMap<(Commit, u128), Outcome>,
    clocks: Clocks,
    seal_rules: SealRules,
    commit_offset: u64,
    fence: Fence,
    #[serde(deserialize_with = "or_default")]
    erasures: Erasures,
    #[serde(deserialize_with = "or_default")]
    recoveries: RecoveryBook,
    #[serde(deserialize_with = "or_default")]
    door: Door,
    #[serde(deserialize_with = "or_default")]
    past_seals: PastSeals,
    #[serde(deserialize_with = "or_default")]
    imported_rules: BTreeSet<RuleId>,
    #[serde(deserialize_with = "or_default")]
    loss: Loss,
    #[serde(deserialize_with = "or_default")]
    restored_rules: BTreeMap<RuleId, Commit>,
}

#[derive(Deserialize)]
struct SealRules {
    book: RuleBook,
    _bytes: usize,
}

#[derive(Default, Deserialize)]
struct PastSeals {
    seals: BTreeMap<(RuleId, Revision), PastSeal>,
    _bytes: usize,
}

#[derive(Default, Deserialize)]
struct Door {
    closed_at: Option<Timestamp>,
    restored_at: Commits,
    refilled_since: Option<Timestamp>,
}

#[derive(Default, Deserialize)]
struct Loss {
    last_trimmed: Option<CommitStamp>,
    stranded_at: Option<Commit>,
    past: BTreeMap<Commit, WholeThrough>,
    unopened: Option<(Timestamp, WholeThrough)>,
    rules_doubted_at: Option<Timestamp>,
    to_rewind: BTreeSet<String>,
}

pub fn state(bytes: &[u8]) -> postcard::Result<super::State> {
    let mut old: State = postcard::from_bytes(bytes)?;
    let mut provenance = Provenance {
        offsets: PerIndex::from_fn(|_| old.commit_offset),
        restored: Restored { complete_through: None, awaited: old.awaited },
        loss: old.loss.into(),
        door: old.door.into(),
        ..Provenance::default()
    };
    provenance.take_stand_ins(&mut old.writers);
    Ok(super::State {
        newest: old.newest,
        history: old.history,
        retention: old.retention,
        holds: old.holds,
        writers: old.writers,
        decided: old.decided,
        clocks: old.clocks,
        seal_orders: OrderBook::of_earlier_release(
            old.seal_rules.book,
            old.past_seals.seals.into_values(),
            &old.imported_rules,
            &old.restored_rules,
        ),
        fence: old.fence,
        erasures: old.erasures,
        recoveries: old.recoveries,
        provenance,
        last_third_commit: old.newest.commit,
        last_earlier_commit: old.newest.commit,
        last_fourth_commit: old.newest.commit,
        lifts: BTreeMap::new(),
        ranking: Default::default(),
        lack: None,
        rehearsed: Default::default(),
        levels: Default::default(),
        refill_causes: Default::default(),
    })
}

impl From<Door> for provenance::Door {
    fn from(Door { closed_at, restored_at, refilled_since }: Door) -> Self {
        Self { closed_at, catching_up_to: None, restored_at, refilled_since }
    }
}

impl From<Loss> for provenance::Loss {
    fn from(Loss { last_trimmed, stranded_at, past, unopened, rules_doubted_at, to_rewind }: Loss) -> Self {
        Self { last_trimmed, stranded_at, past, unopened, rules_doubted_at, to_rewind, ..Self::default() }
    }
}
