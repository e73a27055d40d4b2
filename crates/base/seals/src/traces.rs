//! What a seal through a revision leaves of a filing's docket.
//!
//! The delete takes the filing's fields with it, so the sweep of a later rule can't find it. Its next revision may name another
//! docket, and nothing says whether that edit came before the rule. So the sweep leaves *traces*: settlements without a doubt,
//! whose nonces are hashes of its filter and of the values that matched. That revision is doubted if they meet a rule.
//!
//! Traces are keyed by the revision through which the seal went. A delete or a veil may raise that before any text has come. So
//! an *anchor* gives the revision, until a note says that the filing has had a later text.

use std::collections::BTreeSet;

use tidemark_core::{Cause, DocKey, Filter, HashedFilter, Revision, Settled, short_hash};

use crate::{RuleId, Veil};

/// Part of the stored format.
const ANCHOR: u64 = 0xa7c4_0e5b_91d3_62f8;

pub(crate) fn of(found: &Veil, filter: RuleId, through: Revision) -> impl Iterator<Item = Settled> {
    let hashes = found.matched.values().iter().map(short_hash).chain([filter.0]);
    let nonces = hashes.map(move |hash| hash ^ short_hash(&through)).chain([through.0 ^ ANCHOR]);
    nonces.map(|nonce| Settled { key: found.key, nonce, public: None })
}

fn end(key: DocKey, through: Revision) -> Settled {
    Settled { key, nonce: short_hash(&("end of traces", through)), public: None }
}

/// The revisions of the traces that no text has followed. Another note may pass for an anchor, but then no trace fits it.
fn anchors(settled: &[Settled], sealed: Revision) -> impl Iterator<Item = (DocKey, Revision)> {
    let all = settled.iter().map(|it| (it.key, Revision(it.nonce ^ ANCHOR)));
    all.filter(move |&(key, through)| through <= sealed && !settled.contains(&end(key, through)))
}

/// What is noted when a filing that is sealed through this revision gets a text again.
pub(crate) fn ends(settled: &[Settled], sealed: Revision) -> impl Iterator<Item = Settled> {
    anchors(settled, sealed).map(|(key, through)| end(key, through))
}

/// Those that an ended seal would have left, for a filing whose doubt an admin has settled with this veil.
pub fn of_finding(cause: Cause, veil: &Veil) -> Vec<Settled> {
    let Cause::EndedSeal(order) = cause else { return Vec::new() };
    of(veil, RuleId(order.rule), veil.version.revision).collect()
}

/// The hashes among a filing's traces.
pub(crate) fn read(settled: &[Settled], sealed: Revision) -> BTreeSet<u64> {
    let revisions = anchors(settled, sealed).map(|(_, through)| through).chain([sealed]);
    let notes = || settled.iter().filter(|it| it.public.is_none());
    revisions.flat_map(|through| notes().map(move |it| it.nonce ^ short_hash(&through))).collect()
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
