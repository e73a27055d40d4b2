//! Rows under earlier rules for words are split again, and nothing else about them changes.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{DocKey, Index, PutStamp, SlotRange, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{GetStandings, Missing};
use tidemark_store::{Resplit, Store};
use tidemark_text::Rules;

use crate::{history::*, queries::*};

/// Only the newest rules find `immunity` in it.
fn filing(seed: u64) -> Filing {
    let filing = Filing::from_seed(seed);
    Filing { text: format!("immu\u{fffe}nity {}", filing.text), ..filing }
}

/// Makes the puts of the last keyword commit an earlier version's.
fn age_last_commit(history: &mut History) {
    for put in &mut history.commits.keyword.last_mut().unwrap().1.puts {
        let text = tidemark_keyword::text_of(&put.content).unwrap();
        put.content = tidemark_keyword::encode_under(
            Rules::Fifth,
            &text,
            tidemark_keyword::fields_of(&put.content).unwrap(),
        );
    }
}

/// The directive of 0.4.0.
struct Oldest {
    slots: SlotRange,
    most_rows: u32,
    text_bytes: u32,
}

fn direct_in_last_commit(history: &mut History, Oldest { slots, most_rows, text_bytes }: Oldest) {
    let directive = postcard::to_stdvec(&(3u32, slots, most_rows, text_bytes)).unwrap();
    history.commits.keyword.last_mut().unwrap().1.directives.push(directive.into());
}

fn name_in_last_commit(history: &mut History, resplit: &Resplit) {
    history.commits.keyword.last_mut().unwrap().1.directives.push(resplit.encode());
}

fn rows(most_rows: u32) -> Oldest {
    Oldest { slots: SlotRange::ALL, most_rows, text_bytes: u32::MAX }
}

fn search() -> Search {
    Search { text: "immunity court".into(), ..Search::default() }
}

fn under_newest_rules(store: &Store, view: View) -> Vec<DocKey> {
    keys(&Search { text: "immunity".into(), ..Search::default() }.run(store, view).keyword)
}

fn with_old_rows(count: u32) -> History {
    let mut history = History::new();
    history.commit_to_all((0..count).map(|document| Op::Put(document, 1, filing(document.into()))));
    age_last_commit(&mut history);
    history
}

#[test]
fn a_directive_of_0_4_0_takes_no_more_than_it_says_and_only_in_its_own_partition() {
    let store = open(&MemoryDisk::new(0));
    let mut history = with_old_rows(10);
    for (resplit, left) in [
        (Oldest { slots: SlotRange { start: 0, end: 7 }, ..rows(5) }, 10),
        (rows(3), 7),
        (Oldest { text_bytes: 1, ..rows(5) }, 6),
        (rows(100), 0),
        (rows(100), 0),
    ] {
        history.commit(Index::Keyword, []);
        direct_in_last_commit(&mut history, resplit);
        history.feed(&store);
        assert_eq!(store.documents_to_resplit(), left);
        assert_eq!(under_newest_rules(&store, history.view()).len() as u64, 10 - left);
    }
}

#[test]
fn a_parent_and_its_children_carry_out_each_others_directives_however_late() {
    let (parent, mut history) = (open(&MemoryDisk::new(0)), with_old_rows(20));
    history.feed(&parent);
    compact(&parent);
    assert_eq!(parent.next_resplit(5, 1).unwrap().keys.len(), 1);
    let children = [0, 1].map(|number| {
        let slots = SlotRange::of_partition(number, 2);
        let mut config = eager_config();
        config.shape.slots = slots;
        Store::open(Arc::new(child_of(&parent, slots)), config).unwrap()
    });
    let late = parent.next_resplit(7, u32::MAX).unwrap();
    for (sender, left) in [(&parent, 13), (&children[1], 10), (&parent, 7)] {
        history.commit(Index::Keyword, []);
        name_in_last_commit(&mut history, &sender.next_resplit(3, u32::MAX).unwrap());
        name_in_last_commit(&mut history, &late);
        history.feed(&parent);
        assert_eq!(parent.documents_to_resplit(), left);

        let (mut in_parent, mut in_children) = (under_newest_rules(&parent, history.view()), Vec::new());
        for child in &children {
            child.apply(Index::Keyword, history.commits.keyword.last_chunk::<1>().unwrap());
            in_children.extend(under_newest_rules(child, history.view()));
        }
        in_parent.sort();
        in_children.sort();
        assert_eq!(in_children, in_parent);
    }
}

/// One replica merges and restarts, and another takes all the commits at once. A third store gets no directives.
#[test]
fn replicas_resplit_the_same_rows_and_change_no_version_seal_gap_or_hold() {
    const DOCUMENTS: u32 = 40;
    for seed in 0..80 {
        let random = &mut StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(seed);
        let mut busy = open(&disk);
        let mut history = with_old_rows(DOCUMENTS - 5);
        let mut views = vec![history.view()];
        history.hold(history.newest());
        for round in 0..40 {
            history.now.0 += 1000;
            for index in Index::ALL {
                let ops = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
                    let document = random.random_range(0..DOCUMENTS);
                    let revision = random.random_range(1..4);
                    match random.random_range(0..6) {
                        0 => Op::Delete(document, 1),
                        3 if index == Index::Keyword => {
                            Op::Veil(veil(document, revision, PutStamp::ZERO, random.random_range(0..4)))
                        }
                        1 | 2 => Op::Stamped(document, revision, PutStamp::ZERO, filing(random.random())),
                        _ => Op::Put(document, revision, filing(random.random())),
                    }
                }));
                history.commit(index, ops);
            }
            // A restore may bring more old rows at any time.
            if random.random_bool(0.3) {
                age_last_commit(&mut history);
            }
            if random.random_bool(0.5) {
                let text_bytes = random.random_range(1..200);
                match seed {
                    ..40 => direct_in_last_commit(&mut history, Oldest { text_bytes, ..rows(3) }),
                    _ => name_in_last_commit(&mut history, &busy.next_resplit(3, text_bytes).unwrap()),
                }
            }
            if round % 8 == 7 {
                views.push(history.view());
                history.hold(history.newest());
                history.expire();
            }
            history.feed(&busy);
            match random.random_range(0..4) {
                0 => compact(&busy),
                1 => busy = restart(busy, &disk),
                _ => {}
            }
        }
        history.commit(Index::Keyword, []);
        direct_in_last_commit(&mut history, rows(DOCUMENTS));
        views.push(history.view());
        history.feed(&busy);
        assert_eq!(busy.documents_to_resplit(), 0);

        let [calm, undirected] = [true, false].map(|is_directed| {
            let store = open(&MemoryDisk::new(0));
            for index in Index::ALL {
                let mut commits = history.commits[index].clone();
                commits.iter_mut().for_each(|(_, changes)| changes.directives.retain(|_| is_directed));
                store.apply(index, &commits);
            }
            store
        });
        assert_eq!(search().run(&busy, views[0]), search().run(&undirected, views[0]), "seed {seed}");
        for view in views {
            assert_eq!(search().run(&busy, view), search().run(&calm, view), "seed {seed}");
            let facts = |store: &Store| {
                let standings =
                    store.standings(&GetStandings { view, keys: (0..DOCUMENTS).map(key).collect() });
                let versions =
                    Vec::from_iter(standings.unwrap().into_iter().map(|it| (it.held, it.stamps, it.sealed)));
                let gaps = Index::ALL.map(|index| {
                    store
                        .missing(&Missing { view, index, waiver: None, after: None, limit: DOCUMENTS })
                        .unwrap()
                });
                (versions, gaps, read(store, view, Index::Keyword, 0..DOCUMENTS))
            };
            assert_eq!(facts(&busy), facts(&undirected), "seed {seed}");
        }
        let eligible = keys(&search().run(&undirected, history.view()).dense);
        assert_eq!(under_newest_rules(&busy, history.view()).len(), eligible.len(), "seed {seed}");
    }
}
