//! The one verdict: what the rules make of a keyword row. Writers, sweeps, restores and handovers all come here.
//!
//! It reads nothing of the filing, so every cluster arrives at the same facts for the same text. They therefore merge by union,
//! and a text that is sent again meets its own release.

use tidemark_core::{Cause, CommitStamp, Digest, DocKey, Doubt, PutVersion, Revision};

use crate::{EndedOrder, OrderId, Orders, StandingOrder, StandingOrders};

/// One version of a filing in the keyword index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row<'a> {
    pub key: DocKey,
    pub version: PutVersion,
    /// A JSON object, or empty for none.
    pub fields: &'a str,
}

/// One rule, as it withholds a text that matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Catcher {
    pub cause: Cause,
    pub through: Revision,
}

impl Catcher {
    /// `is_alike` is for a text that matches only by another spelling.
    fn new(order: OrderId, through: Revision, is_alike: bool) -> Self {
        let cause = if is_alike { Cause::Value } else { Cause::Rule };
        Self { cause: cause(order.into()), through }
    }

    pub fn catch(self, key: DocKey, revision: Revision, digest: Digest) -> Doubt {
        Doubt::caught(key, self.cause, self.through, revision, digest)
    }
}

impl StandingOrders {
    /// `is_alike` is for a text that matches only by another spelling.
    pub fn catcher(&self, order: &StandingOrder, is_alike: bool) -> Catcher {
        let order = &self.eldest(order).order;
        Catcher::new(order.id, order.extent.through(), is_alike)
    }
}

impl Orders {
    /// The facts that must be saved in the same commit as the row, even if it loses to another.
    ///
    /// A writer's put is tested against the rules and old seals that stand. A row that a backup or a stranded replica had `at` an
    /// earlier keyword commit is tested against the rules that stand, and those that have ended since.
    pub fn catch(&self, row: &Row, digest: impl FnOnce() -> Digest, at: Option<CommitStamp>) -> Vec<Doubt> {
        self.catch_with(row, digest, |ended| at.map_or(ended.stands(), |at| ended.binds_row(at)))
    }

    /// The same, with the ended orders that `binds` picks.
    pub fn catch_with(
        &self,
        row: &Row,
        digest: impl FnOnce() -> Digest,
        binds: impl Fn(&EndedOrder) -> bool,
    ) -> Vec<Doubt> {
        let standing = self.standing.matches(row.fields).into_iter();
        let mut catchers = Vec::from_iter(standing.map(|(it, is_alike)| self.standing.catcher(it, is_alike)));
        let ended = self.ended.matches(row.fields).into_iter().filter(|(it, _)| binds(it));
        catchers.extend(ended.map(|(it, is_alike)| Catcher::new(it.id, it.through, is_alike)));
        if catchers.is_empty() {
            return Vec::new();
        }
        catchers.sort_unstable();
        catchers.dedup();
        let digest = digest();
        catchers.into_iter().map(|it| it.catch(row.key, row.version.revision, digest)).collect()
    }
}
