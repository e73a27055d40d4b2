//! Noting the texts that lose to a row of their own revision, so that none can later pass a veil for a correction.
//!
//! Only the index sees every such put. A gateway does not look for the rivals of one with `only_if_newer`, and can't while shards are down.

use tidemark_core::{Commit, Index, PutStamp, Settled, record::Put, unstored};

use crate::{
    formats::IndexFormat,
    segment::Drafts,
    table::{Document, Ordinal},
};

pub(super) struct Loser {
    pub commit: Commit,
    /// The row that it lost to, by its birth.
    pub rival: (Ordinal, Commit),
    put: Put,
    /// What its filing had already.
    settled: Vec<Settled>,
}

impl Loser {
    /// Takes a put that the commit has not stored.
    pub fn new(document: &Document, ordinal: Ordinal, commit: Commit, put: &Put) -> Option<Self> {
        let held = document.held(Index::Keyword, commit).filter(|it| it.revision() == put.revision)?;
        // Stamp 0 says nothing of a put's order, so one that loses to a veiled row may be the correction.
        let may_correct = put.stamp == PutStamp::ZERO
            && document.veils(commit).iter().any(|it| held.put_version() <= it.veil.version);
        let settled = document.settlements(commit).iter().map(|it| it.1).collect();
        (!may_correct).then(|| Self { commit, rival: (ordinal, held.born()), put: put.clone(), settled })
    }

    /// Nothing, if the rival's content or drafts account for it, as they do for any retry.
    pub fn note<F: IndexFormat>(&self, rival: &[u8], Drafts(drafts): &Drafts) -> Option<Settled> {
        let Put { key, revision, ref content, .. } = self.put;
        let drafts = drafts.as_ref().filter(|_| !F::is_same(rival, content))?;
        let digest = F::digest(content)?;
        let is_known = F::digest(rival) == Some(digest)
            || drafts.contains(&digest)
            || unstored::may_be_noted(&self.settled, key, revision, digest);
        let has_room = self.settled.len() < unstored::MOST_NOTES;
        (!is_known).then(|| unstored::note(key, revision, has_room.then_some(digest)))
    }
}
