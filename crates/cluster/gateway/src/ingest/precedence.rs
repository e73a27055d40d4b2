//! Decides how a batch's puts stand to other puts of their revisions, before it is saved. Nothing here does any I/O.
//!
//! | The index has the revision with | No `stamp` | A higher stamp | An equal or lower one |
//! | --- | --- | --- | --- |
//! | Nothing, or the same content | Saved | Saved | Saved |
//! | Other content | The batch is refused | Saved | Reported |
//! | Nearly the same vectors | Saved with stamp 0, and reported | Saved | Reported |
//! | A row that another index has deleted | Saved with stamp 0 | Saved | Saved |
//!
//! A stamp says when a writer began, so one that began earlier may land its correction later. With `first_stamp`, a put therefore
//! also loses to other content that has landed since that commit. It is then saved with stamp 0, and reported.
//!
//! A copy of the held content takes its own stamp, since it may be meant to cancel an edit that is still on its way. If it was only
//! a retry, that edit loses and is reported.
//!
//! The shards know the commits up to some point, and the leader remembers the latest. A batch says how far it has allowed for them,
//! and lands only if the leader remembers all the later ones, and finds nothing there. A stamp is itself such a commit, since no
//! put before it has as high a one. So a batch with a recent stamp needs no shard.
//!
//! Writes go on while shards are down. A put that can't be looked up is reported as unchecked. If it has no `stamp`, or has
//! `first_stamp`, it gets stamp 0, with which it replaces nothing. So no failure lets a late copy undo a correction.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, record::Put};
use tidemark_wire::log::{Findings, PutCheck, PutMark};

use super::{
    held::{Found, Held, Question},
    stamping::Stamp,
};
use crate::error::unavailable;

/// What is known of a put that may change nothing.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Unchecked,
    /// Final, since an index's version of a document only rises.
    Lost,
    /// Final too. A delete accounts for it, so it needs no report.
    Sealed,
}

pub struct Precedence {
    index: Index,
    stamp: Stamp,
    /// Each document's last put of its highest revision, with its place among the batch's ops.
    contenders: Vec<(Put, usize)>,
    fates: BTreeMap<DocKey, Fate>,
    known_through: Commit,
}

impl Precedence {
    pub fn new(index: Index, stamp: Stamp, mut contenders: Vec<(Put, usize)>) -> Self {
        // Such a batch has asked to lose to any put of its own revision.
        if stamp.value == PutStamp::ZERO {
            contenders.clear();
        }
        Self { index, stamp, contenders, fates: BTreeMap::new(), known_through: stamp.beats_through }
    }

    /// What the leader must check.
    pub fn checks(&self) -> Vec<PutCheck> {
        let open = self.open().map(|put| {
            let mut mark = PutMark::of(put);
            mark.version.stamp = self.stamp_of(put.key);
            mark
        });
        let Stamp { value, is_writers, start, .. } = self.stamp;
        let check =
            PutCheck { known_through: self.known_through, is_stamped: is_writers, puts: open.collect() };
        // The leader lets an unstamped put replace nothing that has landed since its check's commit.
        match start {
            _ if check.puts.is_empty() => Vec::new(),
            None => vec![check],
            Some(start) if start.stamp <= value => vec![PutCheck { is_stamped: false, ..check }],
            Some(start) => {
                let known_through = self.known_through.max(start.commit);
                vec![PutCheck { known_through, is_stamped: false, ..check.clone() }, check]
            }
        }
    }

    fn has_gap(&self, findings: &Findings) -> bool {
        self.known_through < findings.forgotten_through
    }

    /// What the shards must be asked, after what the leader has found.
    pub fn question<'a>(&'a self, findings: &'a Findings) -> Question<'a> {
        let Findings { suspects, forgotten_through, through } = findings;
        let puts =
            Vec::from_iter(self.open().filter(|put| self.has_gap(findings) || suspects.contains(&put.key)));
        let least = if puts.is_empty() {
            Commit::ZERO
        } else if suspects.is_empty() {
            *forgotten_through
        } else {
            *through
        };
        let start = self.stamp.start.map(|start| (start, suspects));
        Question { puts, is_stamped: self.stamp.is_writers, start, least, seals_of: BTreeSet::new() }
    }

    /// Takes in the leader's findings, and the shards' answer to the [question](Self::question) about them.
    pub fn decide(&mut self, findings: &Findings, found: &Found) -> Result<(), ApiError> {
        let has_gap = self.has_gap(findings);
        self.known_through = self.known_through.max(findings.through);
        if has_gap && found.held.len() == self.open().count() {
            self.known_through = self.known_through.max(found.at);
        }
        for (put, place) in &self.contenders {
            let fate = match found.held.get(&put.key) {
                _ if self.is_decided(put.key) => continue,
                Some(Held::Sealed) => Fate::Sealed,
                Some(Held::Other) if !self.stamp.is_writers && found.may_be_outdated => {
                    return Err(self.lags());
                }
                Some(Held::Other) if !self.stamp.is_writers => return Err(self.needs_stamp(put, *place)),
                Some(Held::Other | Held::NearlySame) => Fate::Lost,
                Some(Held::Same) => {
                    self.fates.remove(&put.key);
                    continue;
                }
                None if findings.suspects.contains(&put.key) => Fate::Lost,
                None if has_gap => Fate::Unchecked,
                _ => continue,
            };
            self.fates.insert(put.key, fate);
        }
        Ok(())
    }

    /// Gives the puts the stamps that their fates call for.
    pub fn stamp(&self, puts: &mut [Put]) {
        for put in puts.iter_mut().filter(|put| put.stamp != PutStamp::ZERO) {
            put.stamp = self.stamp_of(put.key);
        }
    }

    /// The documents whose puts are known to lose to other content of their revisions.
    pub fn lost(&self) -> BTreeSet<DocKey> {
        self.with_fate(Fate::Lost)
    }

    /// For a writer that waits for the shards in any case. A put with stamp 0 would seem to have lost to the draft that it corrects.
    pub fn refuse_unchecked(&self) -> Result<(), ApiError> {
        if self.stamp.start.is_some() && !self.unchecked().is_empty() { Err(self.lags()) } else { Ok(()) }
    }

    pub fn unchecked(&self) -> BTreeSet<DocKey> {
        self.with_fate(Fate::Unchecked)
    }

    fn with_fate(&self, fate: Fate) -> BTreeSet<DocKey> {
        self.fates.iter().filter(|(_, own)| **own == fate).map(|(key, _)| *key).collect()
    }

    fn open(&self) -> impl Iterator<Item = &Put> {
        self.contenders.iter().map(|(put, _)| put).filter(|put| !self.is_decided(put.key))
    }

    fn is_decided(&self, key: DocKey) -> bool {
        matches!(self.fates.get(&key), Some(Fate::Lost | Fate::Sealed))
    }

    fn stamp_of(&self, key: DocKey) -> PutStamp {
        match self.fates.get(&key) {
            Some(_) if !self.stamp.is_writers => PutStamp::ZERO,
            Some(Fate::Lost | Fate::Unchecked) if self.stamp.start.is_some() => PutStamp::ZERO,
            _ => self.stamp.value,
        }
    }

    fn lags(&self) -> ApiError {
        unavailable(format!(
            "the {} index lags too far to tell whether it holds other content under this batch's revisions. Nothing was \
             saved; send the batch again",
            self.index
        ))
    }

    fn needs_stamp(&self, put: &Put, place: usize) -> ApiError {
        let message = format!(
            "the {} index holds other content under revision {}, and without `stamp` a correction looks like a late copy of \
             a draft. To correct it, raise the revision, or make an empty write to this index and send the `commit` of its \
             answer as `stamp`. To keep what the index holds, send `\"only_if_newer\": true`",
            self.index, put.revision
        );
        ApiError::new(ErrorCode::NeedsStamp, message).in_op(place, &put.id)
    }
}
