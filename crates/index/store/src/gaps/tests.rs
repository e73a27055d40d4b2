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
fn random_history(
    random: &mut StdRng,
    with_facts: bool,
    mut between: impl FnMut(&Documents, Commits),
) -> (Documents, Ordinal) {
    let (documents, key) = (Documents::default(), DocKey::default());
    let ordinal = documents.table.find_or_add(Document::new(key));
    let (mut sealed, mut applied) = (Commits::default(), PerIndex::<CommitStamp>::default());
    while applied.values().any(|stamp| stamp.commit.0 < COMMITS) {
        between(&documents, applied.map(|stamp| stamp.commit));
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

/// Puts a revision of some documents, in the commit of the same number.
fn put_all(documents: &Documents, index: Index, revision: u64, numbers: std::ops::Range<u64>) {
    let stamp = CommitStamp { commit: Commit(revision), ..CommitStamp::default() };
    for number in numbers {
        let ordinal = documents.table.find_or_add(Document::new(DocKey::of(&number.to_string())));
        let put = Contender::sent_before(stamp.commit, revision);
        documents.put(index, &stamp, ordinal, put, &Joining::default());
    }
}

/// How many leads to the keyword index's missing edits a view gets, if its search has no time for a pass over the table.
fn hurried_leads(documents: &Documents, keyword: u64, others: u64) -> Option<usize> {
    let at = Commits::from_fn(|index| Commit(if index == Index::Keyword { keyword } else { others }));
    let (table, view, mut leads) = (&documents.table, View { at, seals: at }, 0);
    let (times, lacking, lack) =
        (PerIndex::from_fn(|_| Timestamp(i64::MAX)), Index::Keyword, Lack::NewestRevision);
    let wanted = Wanted { table, view, times, lacking, lack, stop: &|| true };
    let count = |_, _| {
        leads += 1;
        None
    };
    documents.gaps.visit(&wanted, Timestamp(0), count).ok().map(|()| leads)
}

#[test]
fn edits_leave_no_gaps_under_a_watermark_and_no_read_waits_for_them_after_it() {
    let documents = Documents::default();
    let Documents { gaps, table, .. } = &documents;
    Index::ALL.into_iter().for_each(|index| put_all(&documents, index, 1, 0..5000));
    gaps.follow_watermarks(table, Index::Keyword, Commit(2), true);
    assert!(gaps.edits.keyword.are_kept(), "it has no watermark");
    gaps.follow_watermarks(table, Index::Keyword, Commit(2), false);
    put_all(&documents, Index::Dense, 2, 0..5000);
    put_all(&documents, Index::Keyword, 2, 100..5000);
    let view = View { at: Commits::default(), seals: Commits::default() };
    gaps.behind
        .keyword
        .dense
        .visit(&view, Timestamp(0), Timestamp(i64::MAX), |_, _| panic!("a gap was kept"));
    assert_eq!(table.unusual.behind.keyword.count(), 100);

    gaps.follow_watermarks(table, Index::Keyword, Commit(3), true);
    assert_eq!(hurried_leads(&documents, 3, 2), Some(100));
    assert_eq!(hurried_leads(&documents, 1, 2), None, "only the table can answer for an earlier commit");
    put_all(&documents, Index::Keyword, 4, 0..100);
    assert_eq!([3, 4].map(|at| hurried_leads(&documents, at, 2)), [Some(100), Some(0)]);
}

#[test]
fn an_index_that_is_behind_on_many_documents_keeps_their_gaps_under_a_watermark() {
    let (documents, most) = (Documents::default(), edits::MOST_BEHIND);
    let keeps_after = |index, revision, numbers| {
        put_all(&documents, index, revision, numbers);
        documents.gaps.follow_watermarks(&documents.table, Index::Keyword, Commit(2), false);
        documents.gaps.edits.keyword.are_kept()
    };
    assert!(!keeps_after(Index::Keyword, 1, 0..most + 1));
    assert!(!keeps_after(Index::Dense, 2, 0..most));
    assert!(keeps_after(Index::Dense, 2, most..most + 1));
    assert!(keeps_after(Index::Keyword, 2, 0..most / 2));
    assert!(!keeps_after(Index::Keyword, 2, most..most + 1));
}

#[test]
fn a_put_that_is_under_way_when_another_index_finds_its_gaps_adds_its_own() {
    let documents = Documents::default();
    let Documents { gaps, table, .. } = &documents;
    Index::ALL.into_iter().for_each(|index| put_all(&documents, index, 1, 0..1));
    gaps.follow_watermarks(table, Index::Keyword, Commit(2), false);
    let ordinal = table.find_or_add(Document::new(DocKey::of("0")));
    gaps.around_put(table, ordinal, || {
        let (mut document, stamp) =
            (table.lock(ordinal), CommitStamp { commit: Commit(2), ..CommitStamp::default() });
        let before = gaps.before(&document);
        gaps.follow_watermarks(table, Index::Keyword, Commit(2), true);
        let born =
            document.put(Index::Dense, &stamp, Contender::sent_before(stamp.commit, 2), &Joining::default());
        gaps.after_put(ordinal, &document, &before, Index::Dense, &born.unwrap());
    });
    assert_eq!(hurried_leads(&documents, 2, 2), Some(1));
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
            scope.spawn(move || {
                check_seeds((first..seeds).step_by(8), with_facts, false);
                check_seeds((first..seeds / 2).step_by(8), with_facts, true);
            });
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

/// `with_watermarks` has the edits' gaps come and go.
fn check_seeds(seeds: impl Iterator<Item = u64>, with_facts: bool, with_watermarks: bool) {
    for seed in seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let switches = &mut StdRng::seed_from_u64(!seed);
        let (documents, ordinal) =
            random_history(random, with_facts, |Documents { gaps, table, .. }, applied| {
                let (index, switch) = (Index::ALL[switches.random_range(0..3)], switches.random_range(0..6));
                if with_watermarks && switch < 2 {
                    gaps.follow_watermarks(table, index, applied[index], switch == 1);
                }
            });
        for index in Index::ALL {
            documents.gaps.follow_watermarks(&documents.table, index, Commit(COMMITS), true);
        }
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
            // An earlier view goes through the table.
            let has_gaps = |gaps: &&Gaps| is_absent || view.at[lacking] >= gaps.edits[lacking].get();
            for gaps in all_gaps.into_iter().filter(has_gaps) {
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
        let (open, mut retention) = (documents.gaps.before(&document), Retention::default());
        retention.floor = Commit(COMMITS);
        Index::ALL.into_iter().for_each(|index| _ = document.prune(index, &retention));
        let left = documents.gaps.before(&document);
        assert!(
            open.leads.iter().all(|gap| left.leads.contains(gap)),
            "seed {seed}: forgetting changed a gap"
        );
    }
}
