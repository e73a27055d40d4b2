//! The gaps' one duty, tried on every view of many short histories of a single document.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{CommitStamp, DocKey, MarkKind, MatchedValues, VectorMark, Veil, record::Delete};

use super::*;
use crate::{
    documents::Documents,
    table::{Contender, Joining, NotedRemoval},
};

const COMMITS: u64 = 5;
const REVISIONS: u64 = 5;

const SEALED_FIELDS: &str = r#"{"docket": "sealed"}"#;

fn sealed_docket() -> MatchedValues {
    tidemark_core::ValueHash::all_of(&tidemark_core::Filter::read_fields(SEALED_FIELDS)).into_iter().collect()
}

/// Notes a veil, if there is one, and judges the keyword versions. Those born in even commits are in the sealed docket.
fn judge(documents: &Documents, ordinal: Ordinal, new: Option<(Commit, Veil)>) {
    let mut document = documents.table.lock(ordinal);
    let before = OpenGaps::of(&document);
    let added = new.filter(|(commit, veil)| document.add_veil(*commit, veil));
    let mut change = added.map(|(commit, _)| Change::Seal(Index::Keyword, commit));
    for born in Vec::from_iter(document.versions_above(Index::Keyword, Revision(0)).map(Version::born)) {
        let fields = if born.0 % 2 == 0 { SEALED_FIELDS } else { "{}" };
        if let Some(veiled) = document.judge_row(born, Commit::ZERO, || fields) {
            change = Some(Change::verdict(born, veiled));
        }
    }
    if let Some(change) = change {
        documents.gaps.after_veiled_change(ordinal, &document, &before, change);
    }
}

/// Seals the vectors from before some commits, which the replica may have yet to apply.
fn mark(documents: &Documents, ordinal: Ordinal, commit: Commit, random: &mut StdRng) {
    let mut document = documents.table.lock(ordinal);
    let (key, before) = (document.key, OpenGaps::of(&document));
    let at = Commits::from_fn(|_| Commit(random.random_range(0..=COMMITS)));
    if document.add_mark(commit, &VectorMark { key, kind: MarkKind::Replaced, at }) {
        documents.gaps.after_veiled_change(ordinal, &document, &before, Change::Seal(Index::Keyword, commit));
    }
}

/// Seals run ahead of applies, and commits often share a time.
fn random_history(random: &mut StdRng, with_veils: bool, with_marks: bool) -> (Documents, Ordinal) {
    let (documents, key) = (Documents::default(), DocKey::default());
    let ordinal = documents.table.find_or_add(Document::new(key));
    let (mut sealed, mut applied) = (Commits::default(), PerIndex::<CommitStamp>::default());
    while applied.values().any(|stamp| stamp.commit.0 < COMMITS) {
        let index = Index::ALL[random.random_range(0..3)];
        let revision = |commit: Commit, random: &mut StdRng| {
            Revision((commit.0 + random.random_range(0..4)).saturating_sub(2).clamp(1, REVISIONS))
        };
        if sealed[index].0 < COMMITS && random.random_bool(0.5) {
            sealed[index] = sealed[index].next();
            if with_veils && index == Index::Keyword && random.random_bool(0.4) {
                let version =
                    Contender::sent_before(sealed[index], revision(sealed[index], random).0).version;
                let veil = Veil {
                    spares_earlier: random.random_bool(0.2),
                    ..Veil::new(key, version, sealed_docket())
                };
                judge(&documents, ordinal, Some((sealed[index], veil)));
            } else if random.random_bool(0.25) {
                let revision = Revision(revision(sealed[index], random).0.saturating_sub(1).max(1));
                documents.delete(index, sealed[index], &[Delete { key, revision }]);
            }
            if with_marks && index == Index::Keyword && random.random() {
                mark(&documents, ordinal, sealed[index], random);
            }
        } else if applied[index].commit < sealed[index] {
            let stamp = &mut applied[index];
            (stamp.commit, stamp.time) =
                (stamp.commit.next(), stamp.time.plus_millis(random.random_range(0..3)));
            let held = documents.table.lock(ordinal).held(index, stamp.commit).map(Version::put_version);
            if let Some(version) = held.filter(|_| with_veils && random.random_bool(0.2)) {
                documents.remove(ordinal, NotedRemoval { index, commit: stamp.commit, version });
            }
            if random.random_bool(0.6) {
                // Whichever arrivals this joins, the gaps must follow.
                let oldest = Commits::from_fn(|_| Commit(random.random_range(0..=COMMITS)));
                let put = Contender::sent_before(stamp.commit, revision(stamp.commit, random).0);
                documents.put(index, stamp, ordinal, put, &Joining { oldest, ..Joining::default() });
                judge(&documents, ordinal, None);
            }
        }
    }
    (documents, ordinal)
}

fn all_views() -> impl Iterator<Item = View> {
    let pairs = || (0..=COMMITS).flat_map(|at| (at..=COMMITS).map(move |seals| (Commit(at), Commit(seals))));
    let triples = pairs().flat_map(move |keyword| {
        pairs().flat_map(move |dense| pairs().map(move |token| PerIndex { keyword, dense, token }))
    });
    triples.map(|triple| View { at: triple.map(|pair| pair.0), seals: triple.map(|pair| pair.1) })
}

#[test]
fn every_view_that_lacks_a_document_gets_a_lead_to_it() {
    check_leads(false, false);
}

#[test]
fn every_view_that_lacks_a_document_with_veils_gets_a_lead_to_it() {
    check_leads(true, false);
}

#[test]
fn every_view_that_lacks_a_document_with_vector_marks_gets_a_lead_to_it() {
    check_leads(true, true);
}

fn check_leads(with_veils: bool, with_marks: bool) {
    let seeds = std::env::var("STORE_SEEDS")
        .map_or(if with_veils { 200 } else { 600 }, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (documents, ordinal) = random_history(&mut StdRng::seed_from_u64(seed), with_veils, with_marks);
        let (document, restored) = (documents.table.lock(ordinal), Gaps::default());
        restored.restore(ordinal, &document, &Default::default());
        for (view, index) in all_views().flat_map(|view| Index::ALL.map(|index| (view, index))) {
            let Some(since) = document.missing_since(index, &view) else { continue };
            let wanted =
                Wanted { table: &documents.table, view, times: PerIndex::from_fn(|_| since), lacking: index };
            for gaps in [&documents.gaps, &restored] {
                let mut is_found = false;
                gaps.visit(&wanted, since, |_, _| {
                    is_found = true;
                    None
                });
                assert!(is_found, "seed {seed}: {index} at {view:?}");
                let mut is_found = document.sealed(&view.seals) == Revision(0)
                    && document.veils(view.seals.keyword).is_empty();
                gaps.visit_after_deletes(&wanted, since, |lead, _| {
                    is_found |= lead == since;
                    None
                });
                assert!(is_found, "seed {seed}: {index} at {view:?}, after a delete");
            }
        }
    }
}
