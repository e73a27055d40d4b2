//! What a seal through a revision leaves of a filing's docket.
//!
//! The delete takes the filing's fields with it, so the sweep of a later rule can't find it. Its next revision may name another
//! docket, and nothing says whether that edit came before the rule. So the sweep leaves *traces*: settlements without a doubt,
//! whose nonces are hashes of its filter and of the values that matched. That revision is doubted if they meet a rule.

use std::collections::BTreeSet;

use tidemark_core::{Cause, Filter, HashedFilter, Revision, Settled, short_hash};

use crate::{RuleId, Veil};

/// They hold for as long as the filing is sealed through `through`, and no further.
pub(crate) fn of(found: &Veil, filter: RuleId, through: Revision) -> impl Iterator<Item = Settled> {
    let hashes = found.matched.values().iter().map(short_hash).chain([filter.0]);
    hashes.map(move |hash| Settled { key: found.key, nonce: hash ^ short_hash(&through), public: None })
}

/// Those that an ended seal would have left, for a filing whose doubt an admin has settled with this veil.
pub fn of_finding(cause: Cause, veil: &Veil) -> Vec<Settled> {
    let Cause::EndedSeal(order) = cause else { return Vec::new() };
    of(veil, RuleId(order.rule), veil.version.revision).collect()
}

/// The hashes among a filing's traces.
pub(crate) fn read(settled: &[Settled], deleted: Revision) -> BTreeSet<u64> {
    settled.iter().filter(|it| it.public.is_none()).map(|it| it.nonce ^ short_hash(&deleted)).collect()
}

/// A filter, as traces name it.
#[derive(Debug)]
pub(crate) struct Traced {
    whole: RuleId,
    /// The values of each condition, unless one is a range.
    lists: Option<Vec<BTreeSet<u64>>>,
}

impl Traced {
    pub fn of(filter: &Filter) -> Self {
        let hashed = HashedFilter::of(filter);
        let lists = || hashed.lists().iter().map(|list| list.iter().map(short_hash).collect()).collect();
        Self { whole: RuleId::of(filter), lists: hashed.ranges().0.is_empty().then(lists) }
    }

    pub fn is_met_by(&self, hashes: &BTreeSet<u64>) -> bool {
        let meets_all = |lists: &Vec<BTreeSet<u64>>| lists.iter().all(|list| !list.is_disjoint(hashes));
        hashes.contains(&self.whole.0) || self.lists.as_ref().is_some_and(meets_all)
    }
}
