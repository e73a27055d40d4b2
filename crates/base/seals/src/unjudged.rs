//! Doubted puts that were replaced before an admin's word.
//!
//! A public finding is of the text that is held. Nobody has cleared the puts that it replaced, yet a receipt may cite one, and a
//! writer may send one again. They may also be public, so they are not sealed. Settlements without a doubt stand for them:
//!
//! | Notes of | Withhold |
//! | --- | --- |
//! | The doubted put's version | Its hits in receipts |
//! | The values that it was doubted for | The hits of earlier puts that have one of them |
//! | The digests that the held text replaced | A later put with one of them |

use std::collections::BTreeSet;

use serde::Serialize;
use tidemark_core::{
    Cause, Digest, DocKey, Doubt, Filter, PutStamp, PutVersion, Revision, Sealing, Settled, ValueHash,
    short_hash,
};

use crate::Row;

const REVISIONS: &str = "unjudged revision";

fn stamps(revision: Revision) -> impl Serialize {
    ("unjudged stamp", revision)
}

fn of_put(version: PutVersion) -> u64 {
    short_hash(&("unjudged", version))
}

fn of_value(version: PutVersion, value: &ValueHash) -> u64 {
    short_hash(&("unjudged value", version, value))
}

fn of_revision(revision: Revision) -> u64 {
    short_hash(&("unjudged texts", revision))
}

/// Without a digest, it stands for any text of the revision.
fn of_text(revision: Revision, digest: Option<Digest>) -> u64 {
    short_hash(&("unjudged text", revision, digest))
}

/// Two nonces from which [`numbers`] reads one back. The second tells the first from all other notes.
fn of_number(name: &impl Serialize, number: u64) -> [u64; 2] {
    [short_hash(&(name, 0)) ^ number, short_hash(&(name, 1)) ^ number.rotate_left(1)]
}

fn numbers(name: &impl Serialize, nonces: &BTreeSet<u64>) -> Vec<u64> {
    let [first, second] = of_number(name, 0);
    nonces.iter().map(|it| it ^ first).filter(|it| nonces.contains(&(second ^ it.rotate_left(1)))).collect()
}

fn notes(key: DocKey, nonces: impl IntoIterator<Item = u64>) -> Vec<Settled> {
    nonces.into_iter().map(|nonce| Settled { key, nonce, public: None }).collect()
}

/// The put that raised a doubt and the values that it did so by, if the one that is `held` has replaced it.
fn replaced(doubt: &Doubt, held: PutVersion) -> Option<(PutVersion, &[ValueHash])> {
    let Sealing::Veil(veil) = &doubt.if_sealed else { return None };
    let raised = match doubt.cause {
        // These veils cover their put by lying one stamp above it.
        Cause::EarlierText | Cause::ImportedVeil => {
            (PutVersion { stamp: PutStamp(veil.version.stamp.0.saturating_sub(1)), ..veil.version }, &[][..])
        }
        _ => (veil.version, veil.matched.values()),
    };
    (raised.0 < held).then_some(raised)
}

/// What receipts must know once a doubt is ended by finding the `held` put public.
pub fn for_receipts(doubt: &Doubt, held: PutVersion) -> Vec<Settled> {
    let Some((raised, values)) = replaced(doubt, held) else { return Vec::new() };
    let mut nonces = vec![of_put(raised)];
    if !values.is_empty() {
        nonces.extend(of_number(&REVISIONS, raised.revision.0));
        nonces.extend(of_number(&stamps(raised.revision), raised.stamp.0));
        nonces.extend(values.iter().map(|value| of_value(raised, value)));
    }
    notes(doubt.key, nonces)
}

pub fn withholds_hit(settled: &[Settled], cited: &Row) -> bool {
    if settled.is_empty() {
        return false;
    }
    let nonces = BTreeSet::from_iter(settled.iter().map(|it| it.nonce));
    let values = ValueHash::all_of(&Filter::read_fields(cited.fields));
    let mut raised = numbers(&REVISIONS, &nonces).into_iter().map(Revision).flat_map(|revision| {
        let stamps = numbers(&stamps(revision), &nonces).into_iter();
        stamps.map(move |stamp| PutVersion { revision, stamp: PutStamp(stamp) })
    });
    nonces.contains(&of_put(cited.version))
        || raised
            .any(|it| cited.version < it && values.iter().any(|value| nonces.contains(&of_value(it, value))))
}

/// Whether a doubted put could replace the `held` one if it were sent again.
pub fn may_return(doubts: &[Doubt], held: PutVersion) -> bool {
    doubts
        .iter()
        .filter_map(|doubt| replaced(doubt, held))
        .any(|(raised, _)| raised.revision == held.revision)
}

/// What later puts must be tested against if one [may return](may_return). `drafts` are those of the row that is found `public`.
pub fn for_puts(
    key: DocKey,
    revision: Revision,
    public: Digest,
    drafts: Option<&BTreeSet<Digest>>,
) -> Vec<Settled> {
    let others =
        |drafts: &BTreeSet<_>| Vec::from_iter(drafts.iter().filter(|&&it| it != public).copied().map(Some));
    let texts = drafts.map_or(vec![None], others).into_iter().map(|digest| of_text(revision, digest));
    notes(key, texts.chain([of_revision(revision)]))
}

pub fn has_texts(settled: &[Settled], revision: Revision) -> bool {
    !settled.is_empty() && has(settled, of_revision(revision))
}

pub(crate) fn may_have_text(settled: &[Settled], revision: Revision, digest: Digest) -> bool {
    [None, Some(digest)].into_iter().any(|digest| has(settled, of_text(revision, digest)))
}

fn has(settled: &[Settled], nonce: u64) -> bool {
    settled.iter().any(|it| it.nonce == nonce)
}
