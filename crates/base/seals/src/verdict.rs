//! What the orders make of one keyword row. No other code decides what a filter covers.

use tidemark_core::{
    Cause, CommitStamp, Digest, DocKey, Doubt, PutStamp, PutVersion, Revision, Sealing, Settled,
    limits::MAX_REVISION, record::Delete, unstored,
};

use crate::{
    Delivery, End, EndedOrder, Filing, MatchedValues, Orders, Seals, StandingOrder, Veil, puts, traces,
};

pub(crate) const FOREVER: Revision = Revision(MAX_REVISION);

/// One version of a filing in the keyword index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row<'a> {
    pub key: DocKey,
    pub version: PutVersion,
    /// A JSON object, or empty for none.
    pub fields: &'a str,
}

/// Where a row comes from. Commits are the keyword index's, as clients see them.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    Writer {
        filing: Filing<'a>,
        delivery: Delivery,
    },
    Receipt(Citation<'a>),
    Backup {
        at: CommitStamp,
        old_cluster: OldCluster,
    },
    /// A replica gives back a row that a forced recovery lost.
    Handover {
        /// The replica's last lost commit.
        last: CommitStamp,
    },
}

/// What is known of a receipt's hit.
#[derive(Clone, Copy, Debug)]
pub struct Citation<'a> {
    pub at: CommitStamp,
    pub seals: Seals<'a>,
    /// The row that a search would show now. It can only clear a hit, so it need be looked up only for those withheld.
    pub shown: Option<Row<'a>>,
    /// An ancestor gave the receipt after the backup, so this cluster may never have had the cited row.
    pub is_after_backup: bool,
}

/// What the cluster that was backed up has made of a backup's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldCluster {
    Unknown,
    /// It holds that very row, unsealed.
    Shows,
    HasReplaced,
}

/// Its facts must be saved in the same commit as the rows that were admitted with it.
#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    /// The row may be stored, or shown.
    pub admits: bool,
    pub veils: Vec<Veil>,
    pub delete: Option<Delete>,
    /// A row that is admitted under one is stored, but not shown.
    pub doubts: Vec<Doubt>,
    /// Unless they are [quiet](Doubt::is_quiet), whoever saves them adds the filing's id.
    pub is_quiet: bool,
    /// Settlements without a doubt, for later verdicts: the traces of a docket, or the notes of unstored drafts.
    pub notes: Vec<Settled>,
}

impl Verdict {
    pub(crate) const ADMITTED: Self = Self::plain(true);
    pub(crate) const LEFT_OUT: Self = Self::plain(false);

    const fn plain(admits: bool) -> Self {
        Self {
            admits,
            veils: Vec::new(),
            delete: None,
            doubts: Vec::new(),
            is_quiet: false,
            notes: Vec::new(),
        }
    }

    /// Deletes the filing of a match through a revision.
    fn delete(&mut self, found: &Veil, through: Revision) {
        self.admits &= found.version.revision > through;
        let revision = self.delete.map_or(through, |earlier| earlier.revision.max(through));
        self.delete = Some(Delete { key: found.key, revision });
    }

    /// Veils a match. One above `through` stays, but its filing is in the docket, so the revisions up to there are sealed.
    pub(crate) fn veil(&mut self, found: Veil, through: Revision) {
        if found.version.revision <= through {
            self.admits = false;
            self.veils.push(found);
        } else if !found.spares_earlier {
            self.veils.push(Veil::whole(found.key, through));
        }
    }

    /// Those that it saves now, or once its doubts are settled.
    pub fn all_veils(&mut self) -> impl Iterator<Item = &mut Veil> {
        let pending = self.doubts.iter_mut().filter_map(|doubt| match &mut doubt.if_sealed {
            Sealing::Veil(veil) => Some(veil),
            Sealing::Delete(_) => None,
        });
        self.veils.iter_mut().chain(pending)
    }

    /// Makes the filing's notes of unstored drafts travel with its veils.
    pub fn repeat_notes(&mut self, settled: &[Settled]) {
        if let Some((key, revision)) = self.all_veils().map(|it| (it.key, it.version.revision)).max() {
            self.notes.extend(unstored::for_veil(settled, key, revision));
        }
    }

    /// Drops what would add nothing to `seals`.
    pub(crate) fn beyond(mut self, seals: Seals) -> Self {
        self.delete.take_if(|delete| delete.revision <= seals.deleted);
        let deleted = self.delete.map_or(seals.deleted, |delete| delete.revision);
        self.veils
            .retain(|new| new.version.revision > deleted && !seals.veils.iter().any(|it| it.includes(new)));
        self.veils.sort_unstable();
        self.veils.dedup();
        self.doubts.retain(|doubt| doubt.through > deleted);
        self.notes.retain(|_| self.delete.is_some() && deleted < FOREVER);
        self
    }
}

impl Row<'_> {
    pub(crate) fn veil(&self, matched: MatchedValues) -> Veil {
        Veil::new(self.key, self.version, matched)
    }

    pub(crate) fn veil_for(&self, standing: &StandingOrder) -> Veil {
        self.veil(MatchedValues::of(&standing.order.filter, self.fields))
    }
}

impl StandingOrder {
    /// What the sweep makes of a filing. `found` is the veil over its highest matching row that can still be read, and
    /// `is_held` is false if that row has been replaced.
    ///
    /// During a refill a row that is held may have been replaced long ago, so none is deleted for ever.
    pub fn sweep(&self, found: Veil, is_held: bool, is_refilling: bool) -> Verdict {
        let mut verdict = Verdict::ADMITTED;
        match is_held {
            true => self.seal_latest(found, is_refilling, &mut verdict),
            false => verdict.veil(found, self.order.extent.through()),
        }
        verdict
    }

    /// Whether it is another cluster's rule. That one may have lifted it, so it must do nothing here that can't be undone.
    pub fn may_be_lifted(&self) -> bool {
        self.order.is_rule() && !self.is_own && !self.order.id.only_veils()
    }

    /// Seals a filing whose latest known row matches. Only "for ever" rests on that being the newest revision at the
    /// source. Any other limit is the operator's word.
    pub(crate) fn seal_latest(&self, found: Veil, may_be_history: bool, verdict: &mut Verdict) {
        let through = self.order.extent.through();
        match (self.order.is_rule(), self.is_own) {
            (true, false) if self.may_be_lifted() => {
                verdict.doubts.push(self.doubt(found.key, found.version))
            }
            (true, true) if may_be_history => {
                verdict.doubts.push(self.doubt(found.key, found.version));
                verdict.veil(found, through);
            }
            (true, true) => verdict.delete(&found, through),
            (false, true) => {
                if found.version.revision <= through {
                    verdict.notes.extend(traces::of(&found, self.order.rule(), through));
                }
                verdict.delete(&found, through);
            }
            (_, false) => verdict.veil(found, through),
        }
    }

    /// Withholds a filing that this rule may have sealed for ever.
    pub(crate) fn doubt(&self, key: DocKey, raised: PutVersion) -> Doubt {
        puts::doubt(key, raised, FOREVER, Cause::Rule(self.order.id.into()), Sealing::Delete(FOREVER))
    }
}

impl Orders {
    pub fn judge(&self, row: &Row, source: Source) -> Verdict {
        match source {
            Source::Writer { filing, delivery } => self.judge_put(row, filing, delivery),
            Source::Receipt(citation) if self.withholds(row, citation) => Verdict::LEFT_OUT,
            Source::Receipt(_) => Verdict::ADMITTED,
            Source::Backup { at, old_cluster } => self.judge_restored(row, at, old_cluster),
            Source::Handover { last } => self.judge_lost(row, last),
        }
    }

    /// Whether a row from a backup or a handover is stored whatever its verdict. It is if an order has put it in doubt, or
    /// if an admin has found it public and no order has come since.
    pub fn leave_to_admin(
        &self,
        row: &Row,
        source: Source,
        doubts: &[Doubt],
        settled: &[Settled],
        digest: impl FnOnce() -> Option<Digest>,
    ) -> bool {
        let (Source::Backup { at, .. } | Source::Handover { last: at }) = source else { return false };
        let hides_it = |doubt: &Doubt| {
            matches!(doubt.cause, Cause::Rule(_) | Cause::EndedSeal(_))
                && row.version.revision <= doubt.through
        };
        let digest = std::cell::LazyCell::new(digest);
        let has_seen_it =
            |it: &&StandingOrder| (it.is_swept || it.is_swept_by_ancestor) && it.order.created <= at.time;
        let is_cleared_of = |it: &StandingOrder| {
            let cause = Cause::Rule(it.order.id.into());
            digest.is_some_and(|digest| {
                settled.contains(&puts::clearance(row.key, cause, row.version.revision, digest))
            })
        };
        doubts.iter().any(hides_it)
            || settled.iter().filter_map(|it| it.public).any(|public| Some(public) == *digest)
                && self.standing.matching(row.fields).iter().all(|it| has_seen_it(it) || is_cleared_of(it))
                && Self { ended: self.ended.clone(), ..Self::default() }.judge(row, source).admits
    }

    /// An order also covers a cited revision that no index has any more, which its sweep could not find.
    fn withholds(&self, row: &Row, Citation { at, seals, shown, is_after_backup }: Citation) -> bool {
        let revision = row.version.revision;
        // Only the cited put itself proves that a match came after the order. A later one may be its redaction.
        let is_shown = shown.is_some_and(|shown| {
            shown.version.revision == revision
                && shown.version.stamp <= row.version.stamp
                && shown.fields == row.fields
        });
        // A put with stamp 0 says nothing of its order, and its veil knows only this cluster's drafts.
        let may_be_draft = |veil: &Veil| {
            veil.rests_on_stamps() && veil.version == PutVersion { revision, stamp: PutStamp::ZERO }
        };
        let binds = |order: &EndedOrder| revision <= order.through && order.binds_receipt(at) && !is_shown;
        seals.covers(row.version, || row.fields)
            || (is_after_backup && seals.veils.iter().any(may_be_draft))
            || self.standing.matching(row.fields).iter().any(|it| revision <= it.order.extent.through())
            || self.ended.matching(row.fields).iter().any(|(order, _)| binds(order))
    }

    /// If the old cluster's sweep found the row, that sweep's veil or delete is restored too. If it did not, the row had
    /// expired, and the filing's earlier revisions stayed public. So only a sweep that never ended leaves those to this.
    fn judge_restored(&self, row: &Row, at: CommitStamp, old_cluster: OldCluster) -> Verdict {
        let mut verdict = Verdict::ADMITTED;
        for order in self.standing.matching(row.fields) {
            let veil = Veil { spares_earlier: order.is_swept_by_ancestor, ..row.veil_for(order) };
            verdict.veil(veil, order.order.extent.through());
        }
        for (order, matched) in self.ended.matching(row.fields) {
            if order.binds_backup(at, old_cluster) {
                verdict.veil(Veil { spares_earlier: true, ..row.veil(matched) }, order.through);
            }
        }
        verdict.beyond(Seals::default())
    }

    /// No sweep since the recovery has seen the row, so it gets what those would have given it.
    fn judge_lost(&self, row: &Row, last: CommitStamp) -> Verdict {
        let mut verdict = Verdict::ADMITTED;
        for order in self.standing.matching(row.fields) {
            verdict.veil(row.veil_for(order), order.order.extent.through());
        }
        for (order, matched) in self.ended.matching(row.fields) {
            if order.binds_lost_commit(last) {
                verdict.veil(row.veil(matched), order.through);
            }
        }
        verdict.beyond(Seals::default())
    }
}

impl EndedOrder {
    fn binds_receipt(&self, at: CommitStamp) -> bool {
        at.commit < self.binds_before
            && match self.end {
                End::Withdrawn => false,
                End::Swept(_) | End::Unswept | End::Recorded | End::Imported(_) => true,
                End::Earlier(past) => past.reach.includes(at.commit, at.time),
            }
    }

    fn binds_backup(&self, at: CommitStamp, old_cluster: OldCluster) -> bool {
        let (was_swept, was_learnt) = match self.end {
            _ if at.commit >= self.binds_before => return false,
            End::Withdrawn => return false,
            End::Swept(swept) | End::Imported(Some(swept)) => (at.commit < swept, true),
            End::Unswept | End::Recorded | End::Imported(None) => (false, true),
            End::Earlier(past) => (past.swept_after(at), past.used_after(at, self.through)),
        };
        match old_cluster {
            OldCluster::Shows => false,
            // Without a sweep, the old cluster went on showing the matches that it held.
            OldCluster::Unknown => was_swept,
            OldCluster::HasReplaced => was_swept || was_learnt,
        }
    }

    fn binds_lost_commit(&self, last: CommitStamp) -> bool {
        match self.end {
            End::Withdrawn | End::Unswept | End::Recorded | End::Imported(None) => false,
            End::Swept(swept) | End::Imported(Some(swept)) => last.commit < swept,
            End::Earlier(past) => last.commit < self.binds_before && past.may_follow_loss(last, self.through),
        }
    }
}
