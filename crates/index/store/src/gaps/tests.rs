//! The gaps' one duty, tried on every view of many short histories of a single document.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{CommitStamp, DocKey, Doubt, Settled, record::Delete};

use super::*;
use crate::{
    documents::Documents,
    table::{Contender, Joining, NotedRemoval},
};

const COMMITS: u64 = 5;
const REVISIONS: u64 = 5;

/// Seals run ahead of applies, and commits often share a time.
fn random_history(random: &mut StdRng, with_facts: bool) -> (Documents, Ordinal) {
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
            if with_facts && index == Index::Keyword && random.random_bool(0.5) {
                let (mut document, nonce) = (documents.table.lock(ordinal), random.random_range(0..2));
                match random.random_bool(0.7) {
                    true => document.add_doubt(
                        sealed[index],
                        &Doubt::through(key, revision(sealed[index], random), nonce),
                    ),
                    false => document.add_settled(sealed[index], &Settled::release(key, nonce)),
                }
            } else if random.random_bool(0.25) {
                let revision = Revision(revision(sealed[index], random).0.saturating_sub(1).max(1));
                documents.delete(index, sealed[index], &[Delete { key, revision }]);
            }
        } else if applied[index].commit < sealed[index] {
            let stamp = &mut applied[index];
            (stamp.commit, stamp.time) =
                (stamp.commit.next(), stamp.time.plus_millis(random.random_range(0..3)));
            let held = documents.table.lock(ordinal).held(index, stamp.commit).map(Version::put_version);
            if let Some(version) = held.filter(|_| with_facts && random.random_bool(0.2)) {
                documents.table.lock(ordinal).add_removal(NotedRemoval {
                    index,
                    commit: stamp.commit,
                    version,
                });
            }
            if random.random_bool(0.6) {
                // Whichever arrivals this joins, the gaps must follow.
                let oldest = Commits::from_fn(|_| Commit(random.random_range(0..=COMMITS)));
                let put = Contender::sent_before(stamp.commit, revision(stamp.commit, random).0);
                documents.put(index, stamp, ordinal, put, &Joining { oldest, ..Joining::default() });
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
    check_leads(false);
}

#[test]
fn every_view_that_lacks_a_document_with_doubts_and_removals_gets_a_lead_to_it() {
    check_leads(true);
}

fn check_leads(with_facts: bool) {
    let seeds = std::env::var("STORE_SEEDS")
        .map_or(if with_facts { 200 } else { 600 }, |seeds| seeds.parse().unwrap());
    // A seed with facts takes over a second.
    std::thread::scope(|scope| {
        for first in 0..8 {
            scope.spawn(move || check_seeds((first..seeds).step_by(8), with_facts));
        }
    });
}

fn check_seeds(seeds: impl Iterator<Item = u64>, with_facts: bool) {
    for seed in seeds {
        let (documents, ordinal) = random_history(&mut StdRng::seed_from_u64(seed), with_facts);
        let restored = Gaps::default();
        restored.restore(ordinal, &documents.table.lock(ordinal), &Default::default());
        for (view, index) in all_views().flat_map(|view| Index::ALL.map(|index| (view, index))) {
            let Some(since) = documents.table.lock(ordinal).missing_since(index, &view) else { continue };
            let wanted =
                Wanted { table: &documents.table, view, times: PerIndex::from_fn(|_| since), lacking: index };
            for gaps in [&documents.gaps, &restored] {
                let mut is_found = false;
                gaps.visit(&wanted, since, |_, _| {
                    is_found = true;
                    None
                });
                assert!(is_found, "seed {seed}: {index} at {view:?}");
                let document = documents.table.lock(ordinal);
                let mut is_found = document.sealed(&view.seals) == Revision(0)
                    && document.held(index, view.at[index]).is_none()
                    && document.removals(index).is_empty();
                drop(document);
                gaps.visit_after_deletes(&wanted, since, |lead, _| {
                    is_found |= lead == since;
                    None
                });
                assert!(is_found, "seed {seed}: {index} at {view:?}, after a delete");
            }
        }
    }
}
