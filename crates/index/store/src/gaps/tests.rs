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
                let nonce = random.random_range(0..2);
                match random.random_bool(0.7) {
                    true => documents.doubt(
                        ordinal,
                        sealed[index],
                        &Doubt::through(key, revision(sealed[index], random), nonce),
                    ),
                    false => documents.settle(ordinal, sealed[index], &Settled::release(key, nonce)),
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
                documents.remove(ordinal, NotedRemoval { index, commit: stamp.commit, version });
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

/// Whether a visit is given the lead.
fn has_lead(
    since: Timestamp,
    visit: impl FnOnce(&mut dyn FnMut(Timestamp, Ordinal) -> Option<Timestamp>) -> Result<(), Stopped>,
) -> bool {
    let mut is_found = false;
    let outcome = visit(&mut |lead, _| {
        is_found |= lead == since;
        None
    });
    outcome.is_ok() && is_found
}

fn check_seeds(seeds: impl Iterator<Item = u64>, with_facts: bool) {
    for seed in seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let (documents, ordinal) = random_history(random, with_facts);
        let (table, restored, stop) = (&documents.table, Gaps::default(), &|| false);
        restored.restore(ordinal, &table.lock(ordinal), &Default::default());
        let (mut document, all_gaps) = (table.lock(ordinal), [&documents.gaps, &restored]);
        for (view, lacking) in all_views().flat_map(|view| Index::ALL.map(|index| (view, index))) {
            let Some(since) = document.missing_since(lacking, Lack::NewestRevision, &view) else { continue };
            let is_absent = document.unsealed(&view)[lacking].is_none();
            let lack = if is_absent { Lack::AnyRevision } else { Lack::NewestRevision };
            let wanted = Wanted { table, view, times: PerIndex::from_fn(|_| since), lacking, lack, stop };
            let granted_at = Commits::from_fn(|_| Commit(random.random_range(0..=COMMITS)));
            let granted = View { at: granted_at, seals: granted_at };
            let is_cut_since = document.sealed(&view.seals) > document.sealed(&granted_at)
                || document.doubted(&view) > document.doubted(&granted)
                    && document.held(lacking, view.at[lacking]).is_some()
                || document.had_removal(lacking, granted_at[lacking], view.at[lacking]);
            // Joined arrivals may have come after the waiver, although the first of them came before.
            let awaited = document.awaiting(lacking, lack, &view);
            let may_be_late =
                awaited.values().flatten().all(|&(it, cut)| it.since_at_the_latest(cut) > since);
            let (is_cut_since, waiver) = (is_cut_since || may_be_late, Waiver { through: since, granted_at });
            for gaps in all_gaps {
                let place = || format!("seed {seed}: {lacking} at {view:?}");
                assert!(has_lead(since, |visit| gaps.visit(&wanted, since, visit)), "{}", place());
                let escapes = || has_lead(since, |visit| gaps.visit_escapes(&wanted, waiver, visit));
                assert!(!is_absent || !is_cut_since || escapes(), "{}, granted at {granted_at:?}", place());
            }
        }

        // A view that includes everything meets no lead to a document that it does not lack.
        let all = Commits::from_fn(|_| Commit(COMMITS));
        let (view, times) = (View { at: all, seals: all }, PerIndex::from_fn(|_| Timestamp(100)));
        for (lacking, lack) in itertools::iproduct!(Index::ALL, [Lack::AnyRevision, Lack::NewestRevision]) {
            let is_missing = document.missing_since(lacking, lack, &view).is_some();
            for gaps in all_gaps {
                let wanted = Wanted { table, view, times, lacking, lack, stop };
                let outcome = gaps.visit(&wanted, Timestamp(0), |_, _| {
                    assert!(is_missing, "seed {seed}: a surplus lead for {lacking}, {lack:?}");
                    None
                });
                assert!(outcome.is_ok());
            }
        }

        // Otherwise a gap that is open could never be closed.
        let (open, mut retention) = (OpenGaps::of(&document), Retention::default());
        retention.floor = Commit(COMMITS);
        Index::ALL.into_iter().for_each(|index| _ = document.prune(index, &retention));
        let left = OpenGaps::of(&document);
        assert!(open.0.iter().all(|gap| left.0.contains(gap)), "seed {seed}: forgetting changed a gap");
    }
}
