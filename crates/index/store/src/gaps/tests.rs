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
    mut between: impl FnMut(&Documents),
) -> (Documents, Ordinal) {
    let (documents, key) = (Documents::default(), DocKey::default());
    let ordinal = documents.table.find_or_add(Document::new(key));
    let (mut sealed, mut applied) = (Commits::default(), PerIndex::<CommitStamp>::default());
    while applied.values().any(|stamp| stamp.commit.0 < COMMITS) {
        between(&documents);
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

/// As a commit with a watermark does, long after the last read.
fn drop_edits(gaps: &Gaps, index: Index) {
    for time in [0, 1 << 40].map(Timestamp) {
        let newest = CommitStamp { time, source_time: Some(time), ..CommitStamp::default() };
        gaps.follow_watermark(index, &newest);
    }
    assert!(!gaps.edits[index].are_kept());
}

/// Returns how many leads a view of that commit gets.
fn ask_for_edits(
    documents: &Documents,
    lacking: Index,
    at: u64,
    stop: &dyn Fn() -> bool,
) -> Result<usize, Stopped> {
    let (all, times) = (Commits::from_fn(|_| Commit(at)), PerIndex::from_fn(|_| Timestamp(i64::MAX)));
    let (table, view, mut leads) = (&documents.table, View { at: all, seals: all }, 0);
    let wanted = Wanted { table, view, times, lacking, lack: Lack::NewestRevision, stop };
    let count = |_, _| {
        leads += 1;
        None
    };
    documents.gaps.visit(&wanted, Timestamp(0), count).map(|()| leads)
}

#[test]
fn edits_leave_no_gaps_under_a_watermark_until_reads_ask_and_each_goes_on_where_the_last_stopped() {
    let documents = Documents::default();
    let put = |index, revision| {
        let stamp = CommitStamp { commit: Commit(revision), ..CommitStamp::default() };
        for number in 0..2000 {
            let ordinal = documents.table.find_or_add(Document::new(DocKey::of(&number.to_string())));
            let put = Contender::sent_before(stamp.commit, revision);
            documents.put(index, &stamp, ordinal, put, &Joining::default());
        }
    };
    Index::ALL.into_iter().for_each(|index| put(index, 1));
    documents.gaps.follow_watermark(Index::Keyword, &CommitStamp::default());
    assert!(documents.gaps.edits.keyword.are_kept(), "it has no watermark");
    drop_edits(&documents.gaps, Index::Keyword);
    put(Index::Dense, 2);
    let (log, end) = (&documents.gaps.behind.keyword.dense, Timestamp(i64::MAX));
    let view = View { at: Commits::default(), seals: Commits::default() };
    log.visit(&view, Timestamp(0), end, |_, _| panic!("a gap was kept"));

    let hurried = || ask_for_edits(&documents, Index::Keyword, 2, &|| true);
    assert_eq!([(); 4].map(|()| hurried().ok()), [None, None, None, Some(2000)]);
    let marked = CommitStamp { time: Timestamp(1 << 41), source_time: Some(end), ..CommitStamp::default() };
    documents.gaps.follow_watermark(Index::Keyword, &marked);
    assert!(documents.gaps.edits.keyword.are_kept(), "a read has just asked");
    put(Index::Keyword, 2);
    assert_eq!(hurried().ok(), Some(0));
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
        // In every second history, the edits' gaps come and go.
        let switches = &mut StdRng::seed_from_u64(!seed);
        let (documents, ordinal) = random_history(random, with_facts, |documents| {
            let index = Index::ALL[switches.random_range(0..3)];
            match switches.random_range(0..6) {
                0 if seed % 2 == 1 => drop_edits(&documents.gaps, index),
                1 if seed % 2 == 1 => {
                    _ = ask_for_edits(documents, index, switches.random_range(0..=COMMITS), &|| false)
                }
                _ => {}
            }
        });
        let from = if seed % 4 == 3 { switches.random_range(0..=COMMITS) } else { 0 };
        Index::ALL.into_iter().for_each(|index| _ = ask_for_edits(&documents, index, from, &|| false));
        let (table, restored, stop) = (&documents.table, Gaps::default(), &|| false);
        restored.restore(ordinal, &table.lock(ordinal), &Default::default());
        let (mut document, all_gaps) = (table.lock(ordinal), [&documents.gaps, &restored]);
        for (view, lacking) in all_views().flat_map(|view| Index::ALL.map(|index| (view, index))) {
            let Some(since) = document.missing_since(lacking, Lack::NewestRevision, &view) else { continue };
            let is_absent = document.unsealed(&view)[lacking].is_none();
            let lack = if is_absent { Lack::AnyRevision } else { Lack::NewestRevision };
            if !is_absent && view.at[lacking].0 < from {
                continue;
            }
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
