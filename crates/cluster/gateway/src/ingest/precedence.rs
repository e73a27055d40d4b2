//! Decides how a batch's puts stand to other puts of their revisions, before it is saved.
//!
//! | The index has the revision with | No `stamp` | A higher stamp | An equal or lower one |
//! | --- | --- | --- | --- |
//! | Nothing, or the same content | Saved | Saved | Saved |
//! | Other content | The batch is refused | Saved | Reported |
//! | Nearly the same vectors, or only a veil | Saved with stamp 0, and reported | Saved | Reported |
//! | A row that another index has deleted | Saved with stamp 0 | Saved | Saved |
//!
//! A copy of the held content takes its own stamp, since it may be meant to cancel an edit that is still on its way. If it was only
//! a retry, that edit loses and is reported.
//!
//! The shards know the commits up to some point, and the leader remembers the latest. A batch says how far it has allowed for them,
//! and lands only if the leader remembers all the later ones, and finds nothing there. A stamp is itself such a commit, since no
//! put before it has as high a one. So a batch with a recent stamp needs no shard.
//!
//! Writes go on while shards are down. A put that can't be looked up is reported as unchecked. If it has no `stamp` it gets
//! stamp 0, with which it replaces nothing. So no failure lets a late copy undo a correction.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, FilingFact, Index, PutStamp, Settled, record::Put, unstored};
use tidemark_wire::log::{Findings, PutCheck, PutMark};

use super::{
    held::{Held, look_up},
    stamping::{Stamp, apply_stamp},
};
use crate::services::Services;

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
    /// For the texts that the batch itself replaces, which never reach the index.
    unstored: BTreeSet<Settled>,
    known_through: Commit,
}

impl Precedence {
    /// Stamps the puts, whose places among the ops are `places`.
    pub async fn begin(
        services: &Services,
        index: Index,
        stamp: Stamp,
        puts: &mut Vec<Put>,
        places: &[usize],
    ) -> Result<Self, ApiError> {
        let (mut contenders, drafts) = apply_stamp(puts, stamp.value);
        // These have no digests, or a writer that never raises its revisions would add notes without end.
        let texts = drafts.iter().filter(|_| index == Index::Keyword);
        let unstored = texts.map(|put| unstored::note(put.key, put.revision, None)).collect();
        contenders.iter_mut().for_each(|(_, place)| *place = places[*place]);
        // Such a batch has asked to lose to any put of its own revision.
        if stamp.value == PutStamp::ZERO {
            contenders.clear();
        }
        let known_through = stamp.beats_through;
        let mut this = Self { index, stamp, contenders, fates: BTreeMap::new(), unstored, known_through };
        let forgotten_through = services.ingest.look_ups[index].forgotten_through();
        if !this.contenders.is_empty() && known_through < forgotten_through {
            let expected = Findings { forgotten_through, through: forgotten_through, ..Findings::default() };
            this.allow_for(services, expected, puts).await?;
        }
        Ok(this)
    }

    /// What the leader must check.
    pub fn check(&self) -> Option<PutCheck> {
        let open = self.open().map(|put| {
            let mut mark = PutMark::of(put);
            mark.version.stamp = self.stamp_of(put.key);
            mark
        });
        let (known_through, is_stamped) = (self.known_through, self.stamp.is_writers);
        Some(PutCheck { known_through, is_stamped, puts: open.collect() }).filter(|it| !it.puts.is_empty())
    }

    /// Takes in what the leader has found, asks the shards if that is not enough, and stamps the puts anew.
    pub async fn allow_for(
        &mut self,
        services: &Services,
        findings: Findings,
        puts: &mut [Put],
    ) -> Result<(), ApiError> {
        let Findings { suspects, forgotten_through, through } = findings;
        if through > Commit::ZERO {
            services.ingest.look_ups[self.index].note_forgotten(forgotten_through);
        }
        let has_gap = self.known_through < forgotten_through;
        let mut held = BTreeMap::new();
        self.known_through = self.known_through.max(through);
        if has_gap || !suspects.is_empty() {
            let asked = self.open().filter(|put| has_gap || suspects.contains(&put.key));
            let least = if suspects.is_empty() { forgotten_through } else { through };
            if let Some(found) =
                look_up(services, self.index, asked.collect(), self.stamp.is_writers, least).await
            {
                held = found.held;
                if has_gap && held.len() == self.open().count() {
                    self.known_through = self.known_through.max(found.at);
                }
                // A rival may have given way since to an acknowledged correction, of which this put is a copy.
                let newest = services.views.barriers.saved()[self.index];
                let has_rival = |put: &&Put| {
                    !matches!(held.get(&put.key), None | Some(Held::Nothing | Held::Same | Held::Sealed))
                };
                let rivalled = Vec::from_iter(self.open().filter(has_rival));
                if !self.stamp.is_writers && found.at < newest && !rivalled.is_empty() {
                    let again = look_up(services, self.index, rivalled, false, newest).await;
                    held.extend(again.into_iter().flat_map(|found| found.held));
                }
            }
        }
        for (put, place) in &self.contenders {
            let fate = match held.get(&put.key) {
                _ if self.is_decided(put.key) => continue,
                Some(Held::Sealed) => Fate::Sealed,
                Some(Held::Other) if !self.stamp.is_writers => return Err(self.needs_stamp(put, *place)),
                Some(Held::Other | Held::NearlySame | Held::Veil) => Fate::Lost,
                Some(Held::Same) => {
                    self.fates.remove(&put.key);
                    continue;
                }
                None if suspects.contains(&put.key) => Fate::Lost,
                None if has_gap => Fate::Unchecked,
                _ => continue,
            };
            self.fates.insert(put.key, fate);
        }
        for put in puts.iter_mut().filter(|put| put.stamp != PutStamp::ZERO) {
            put.stamp = self.stamp_of(put.key);
        }
        Ok(())
    }

    /// What must be saved with the batch, so that none of its lost texts can later pass a veil.
    pub fn notes(&self) -> Vec<FilingFact> {
        self.unstored.iter().copied().map(Into::into).collect()
    }

    /// The documents whose puts are known to lose to other content of their revisions.
    pub fn lost(&self) -> BTreeSet<DocKey> {
        self.with_fate(Fate::Lost)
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
        if !self.stamp.is_writers && self.fates.contains_key(&key) {
            PutStamp::ZERO
        } else {
            self.stamp.value
        }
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
