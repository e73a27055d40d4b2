//! Random histories. One store is merged, crashed and fed unevenly; it must agree with the naive model, and
//! bit for bit with a store that never merges, forgets or restarts.
//!
//! `STORE_SEEDS=5000` runs more of them.

mod assemblies;
mod children;

use std::{collections::BTreeMap, sync::Arc};

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use tidemark_core::{
    Commit, Commits, Digest, Doubt, Index, MarkKind, PerIndex, PutStamp, PutVersion, Revision, Settled,
    SlotRange, Timestamp, VectorMark, View,
    limits::MAX_REVISION,
    record::{Changes, Record},
};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Candidate, Gathered, ReadError, Removal};
use tidemark_store::{Store, StoreConfig, StoreError, Tier};
use tidemark_text::Statistics;
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    exhaustive,
    history::{
        DENSE_DIMS, Filing, History, Op, TOKEN_DIMS, WORDS, coarse_vector, compact, copy_of, eager_config,
        key, open, put, veil,
    },
    model::Model,
    queries::Search,
};

/// What a history has besides ordinary puts and deletes.
#[derive(Clone, Copy, PartialEq)]
enum Extras {
    None,
    /// Many puts have blank token vectors. Searches take other paths as soon as a store has one.
    Blanks,
    /// Doubts and their releases.
    Doubts,
    /// Also what earlier releases wrote: veils, vector marks, findings, notes and the removals of erasures.
    Upgraded,
    /// Veils, and the removals that an earlier release's backup brings.
    Restores,
    /// Most documents are deleted from every index, reach the cold store, and now and then come back.
    Turnover,
}

struct World {
    random: StdRng,
    history: History,
    model: Model,
    /// The highest revision that the source has given each document.
    revisions: Vec<u64>,
    extras: Extras,
    disk: MemoryDisk,
    config: StoreConfig,
    store: Store,
    reference: Store,
    /// How often each rare path ran.
    marks: BTreeMap<&'static str, u32>,
}

fn random_search(random: &mut StdRng) -> Search {
    let [a, b, c] = [(); 3].map(|()| WORDS.choose(random).unwrap());
    let texts = [
        a.to_string(),
        format!("{a} {b}"),
        format!("{a} {b} {c}"),
        format!("{a} AND {b}"),
        format!("{a} NOT {b}"),
        format!("\"{a} {b}\""),
        format!("{a} /2 {b}"),
    ];
    let candidates = random.random_range(1..30);
    Search {
        text: texts.choose(random).unwrap().clone(),
        vector: coarse_vector(random, DENSE_DIMS),
        tokens: coarse_vector(random, 2 * TOKEN_DIMS),
        court: random.random_bool(0.3).then(|| random.random_range(0..5)),
        same_revision: random.random_bool(0.2),
        exact: random.random_bool(0.2),
        candidates,
        depth: random.random_range(1..=candidates),
    }
}

impl World {
    fn new(seed: u64, extras: Extras) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let documents = *[3, 12, 40, 150].choose(&mut random).unwrap();
        // Few, some or all of the searches with conditions read cards.
        let shared = StoreConfig { sampled_one_in: [1, 4, usize::MAX][seed as usize % 3], ..eager_config() };
        let config = StoreConfig {
            min_file_cap_bytes: random.random_range(4_000..100_000),
            max_garbage_percent: random.random_range(0..20),
            ..shared
        };
        let disk = MemoryDisk::new(seed);
        Self {
            random,
            history: History::new(),
            model: Model::new(documents),
            revisions: vec![0; documents as usize],
            extras,
            store: Store::open(Arc::new(disk.clone()), config).unwrap(),
            reference: Store::open(Arc::new(MemoryDisk::new(seed)), shared).unwrap(),
            disk,
            config,
            marks: BTreeMap::new(),
        }
    }

    fn mark(&mut self, name: &'static str) {
        *self.marks.entry(name).or_default() += 1;
    }

    /// Revisions are new, repeated or late, and each index gets its own.
    fn random_op(&mut self, index: Index) -> Op {
        let document = self.random.random_range(0..self.model.documents);
        let newest = &mut self.revisions[document as usize];
        let edits = if self.extras == Extras::Turnover { 0.03 } else { 0.3 };
        *newest += u64::from(*newest == 0 || self.random.random_bool(edits));
        let revision = newest.saturating_sub(self.random.random_range(0..8_u64).saturating_sub(4)).max(1);
        match self.random.random_range(0..10) {
            0 => Op::Delete(document, revision),
            2 | 3 if self.extras == Extras::Turnover => Op::Delete(document, *newest),
            1 => Op::Delete(document, (revision - 1).max(1)),
            2 if index == Index::Keyword && matches!(self.extras, Extras::Upgraded | Extras::Restores) => {
                Op::Veil(veil(document, revision))
            }
            2 | 8 if index == Index::Keyword && matches!(self.extras, Extras::Doubts | Extras::Upgraded) => {
                let through = Revision(if self.random.random() { revision } else { MAX_REVISION });
                // A nonce is a hash of the doubt's cause, so two that share one reach equally far.
                let nonce = self.random.random_range(0..3) + 3 * (through.0 % MAX_REVISION);
                Op::Doubt(Doubt::through(key(document), through, nonce))
            }
            9 if index == Index::Keyword && matches!(self.extras, Extras::Doubts | Extras::Upgraded) => {
                self.random_word(document)
            }
            6 | 7 if let Some(removal) = self.model.erased(index, document) => Op::Remove(removal),
            8 if self.extras == Extras::Restores => {
                let version = PutVersion { revision: Revision(revision), stamp: self.random_stamp(index) };
                Op::RestoreRemoval(Removal { key: key(document), version })
            }
            2 if self.extras == Extras::Blanks => {
                let filing = Filing::from_seed(self.random.random());
                Op::Put(document, revision, Filing { tokens: vec![0.0; filing.tokens.len()], ..filing })
            }
            3..6 => Op::Stamped(
                document,
                revision,
                self.random_stamp(index),
                Filing::from_seed(self.random.random()),
            ),
            _ => Op::Put(document, revision, Filing::from_seed(self.random.random())),
        }
    }

    /// Mostly a release of an open doubt. Otherwise one that comes before its doubt, or a fact of an earlier release.
    fn random_word(&mut self, document: u32) -> Op {
        let (key, nonce) = (key(document), self.random.random_range(0..3));
        let open = self.model.open_doubts(document).choose(&mut self.random).map(|it| it.nonce);
        match self.random.random_range(0..if self.extras == Extras::Upgraded { 8 } else { 5 }) {
            0..4 => Op::Settle(Settled::release(key, open.unwrap_or(nonce))),
            4 => Op::Settle(Settled::release(key, nonce)),
            5 => Op::Settle(Settled { key, nonce, public: Some(Digest::default()) }),
            6 => Op::Settle(Settled { key, nonce, public: None }),
            _ => Op::Mark(VectorMark { key, kind: MarkKind::Replaced, at: self.history.newest() }),
        }
    }

    /// It often equals or trails the stamp of a put that has landed.
    fn random_stamp(&mut self, index: Index) -> PutStamp {
        let late = *[0, 1, 2, 5, u64::MAX].choose(&mut self.random).unwrap();
        PutStamp::before(Commit(self.history.newest()[index].next().0.saturating_sub(late)))
    }

    fn commit(&mut self, index: Index) {
        let steps = [0, 0, 1, 30, 30, 400, 2000, 2000, 90_000];
        self.history.now = self.history.now.plus_millis(*steps.choose(&mut self.random).unwrap());
        // Each sequencer has its own clock.
        let now = self.history.now;
        self.history.now = Timestamp(now.0 - 700 * index as i64);

        let (floor, newest) = (self.history.floor[index], self.history.newest()[index]);
        match self.random.random_range(0..20) {
            0..=3 => self.history.floor[index] = Commit(self.random.random_range(floor.0..=newest.0 + 1)),
            4 => {
                self.history.held[index].push(Commit(self.random.random_range(floor.0..=newest.0)));
                self.history.held[index].sort_unstable();
                self.history.held[index].dedup();
            }
            5 => self.history.held[index].retain(|_| self.random.random_bool(0.6)),
            _ => {}
        }
        let count = self.random.random_range(0..=self.model.documents / 3 + 1);
        let ops: Vec<Op> = (0..count).map(|_| self.random_op(index)).collect();
        let stamp = self.history.commit(index, ops.clone());
        self.history.now = now;
        self.model.commit(index, stamp, &ops);

        let (record, changes) = self.history.commits[index].last().unwrap().clone();
        self.reference
            .apply(index, &[(Record { floor: Commit::ZERO, held: Default::default(), ..record }, changes)]);
    }

    fn direct(&mut self) {
        let assignment = self.reference.assignment().0;
        let directive = if let Some(moved) = assignment.moved() {
            Some(Directive::Move {
                generation: assignment.newest(),
                below: moved + self.random.random_range(0..200),
            })
        } else if assignment.newest() != Generation(0) && self.random.random_bool(0.4) {
            let generation = assignment.newest();
            let centroids =
                (0..16 * DENSE_DIMS.next_multiple_of(16)).map(|_| self.random.random_range(0..100));
            let add =
                Directive::AddCells { generation, centroids: centroids.collect(), lengths: vec![1.0; 16] };
            self.history.directives.push(add.encode());
            Some(Directive::Settle { generation, shares: 0..200, least_fit: self.random.random() })
        } else {
            let mut sample = Sample::new(DENSE_DIMS);
            self.reference.sample(100, &mut sample);
            tidemark_vector::train(
                assignment.newest().retrained(),
                &sample,
                16,
                self.random.random(),
                &|| false,
            )
        };
        self.history.directives.extend(directive.map(|directive| directive.encode()));
        self.commit(Index::Dense);
        if assignment.moved().is_some() && self.reference.assignment().0.moved().is_none() {
            self.mark("a finished move");
        }
    }

    fn follow(&mut self, index: Index, seal_only: bool) {
        let done = if seal_only { self.store.sealed() } else { self.store.applied() };
        let rest = &self.history.commits[index][done[index].0 as usize..];
        let run = &rest[..rest.len().min(self.random.random_range(1..6))];
        match seal_only {
            true => run.iter().for_each(|(record, _)| self.store.seal(index, record)),
            false if index == Index::Keyword && self.random.random() => self.apply_in_stages(run.to_vec()),
            false => self.store.apply(index, run),
        }
    }

    /// Has several runs in hand at once, and builds them in any order, among upkeep and searches.
    fn apply_in_stages(&mut self, commits: Vec<(Record, Changes)>) {
        let runs = commits.chunks(self.random.random_range(1..3));
        let mut decided =
            Vec::from_iter(runs.map(|run| self.store.decide_keyword(run.to_vec()).unwrap()).enumerate());
        decided.shuffle(&mut self.random);
        let (mut built, mut next) = (BTreeMap::new(), 0);
        for (place, run) in decided {
            built.insert(place, self.store.build_keyword(run).unwrap());
            self.upkeep(Index::Keyword);
            if place > next {
                self.mark("a run built early");
                self.check();
            }
            while let Some(run) = built.remove(&next) {
                self.store.publish_keyword(run).unwrap();
                next += 1;
            }
        }
    }

    fn upkeep(&mut self, index: Index) {
        let is_full = self.random.random_bool(0.15);
        let room = if is_full { self.random.random_range(0..6000) } else { 1 << 40 };
        self.disk.set_capacity(self.disk.used_bytes() + room);
        let outcome = match self.random.random_range(0..4) {
            0 => self.store.maintain(index, Tier::Memory).map(|did| did.then_some("a merge in memory")),
            1 => self.store.checkpoint(index).map(|_| None),
            _ => self.store.maintain(index, Tier::Disk).map(|did| did.then_some("a merge on disk")),
        };
        if self.extras == Extras::Turnover && self.store.cold_layout().stacks > 1 {
            self.mark("a split stack");
        }
        match outcome {
            Ok(mark) => mark.into_iter().for_each(|mark| self.mark(mark)),
            Err(StoreError::Io { .. }) if is_full => self.mark("a full disk"),
            Err(error) => panic!("{error}"),
        }
    }

    fn crash(&mut self, index: Index) {
        self.disk.set_capacity(1 << 40);
        self.disk.fail_after(self.random.random_range(0..24));
        let finished = self.store.checkpoint(index).and_then(|_| self.store.maintain(index, Tier::Disk));
        self.mark(if finished.is_ok() { "a crash" } else { "a crash while saving" });
        let promised = self.store.checkpointed();
        self.disk.crash();
        if self.extras == Extras::Turnover && finished.is_ok() && self.random.random() {
            self.disk = copy_of(&open(&self.disk));
        }
        self.store = Store::open(Arc::new(self.disk.clone()), self.config).unwrap();
        assert!(self.store.applied().reaches(&promised));
        assert_eq!(self.store.sealed(), self.store.applied());
    }

    /// Commits that the store has applied and that the log still promises.
    fn promised(&self, index: Index) -> Vec<Commit> {
        let applied = self.store.applied()[index];
        let is_kept = |commit: &Commit| {
            *commit >= self.history.floor[index] || self.history.held[index].contains(commit)
        };
        (0..applied.0).map(Commit).filter(is_kept).chain([applied]).collect()
    }

    fn random_view(&mut self) -> View {
        let (sealed, promised) = (self.store.sealed(), PerIndex::from_fn(|index| self.promised(index)));
        let random = &mut self.random;
        let at: Commits = promised.map(|commits| match random.random_bool(0.4) {
            true => *commits.last().unwrap(),
            false => *commits.choose(random).unwrap(),
        });
        View {
            at,
            seals: PerIndex::from_fn(|index| Commit(random.random_range(at[index].0..=sealed[index].0))),
        }
    }

    fn check(&mut self) {
        let view = self.random_view();
        if !view.at.reaches(&self.store.oldest()) {
            self.mark("a held view");
        }
        if !self.store.applied().reaches(&view.seals) {
            self.mark("seals ahead of applies");
        }
        let search = random_search(&mut self.random);
        self.model.check_search(&self.store, view, &search);
        self.model.check_documents(&self.store, view);
        self.model.check_listing(&self.store, view, search.depth % 4);
        self.model.check_doubts(&self.store, view, search.depth);
        for has_text in [true, false] {
            exhaustive::check(
                &self.store,
                &self.model,
                view,
                &search,
                has_text,
                search.depth.is_multiple_of(2),
            );
        }
        for index in Index::ALL {
            self.model.check_missing(&self.store, view, index, self.random.random_range(1..20));
        }
        let gathered = search.run(&self.store, view);
        assert_eq!(gathered, search.run(&self.reference, view), "{search:?} at {view:?}");
        let deeper = Search { depth: search.candidates + 7, ..search.clone() }.run(&self.store, view);
        assert_is_prefix(&gathered, &deeper, &search);

        let applied = View { at: self.store.applied(), ..view };
        assert_eq!(self.store.progress().documents, self.model.held_documents(applied));
        if self.store.applied() == self.store.sealed() {
            let newest = View { at: applied.at, seals: applied.at };
            assert_eq!(self.store.progress().doubts, self.model.withheld_documents(newest));
        }

        // Any other commit is either answered rightly or refused.
        let index = *Index::ALL.choose(&mut self.random).unwrap();
        let mut old = view;
        old.at[index] = Commit(self.random.random_range(0..=view.at[index].0));
        match search.try_run(&self.store, old) {
            Ok(gathered) => assert_eq!(gathered, search.run(&self.reference, old)),
            Err(ReadError::Expired { .. }) if !self.promised(index).contains(&old.at[index]) => {
                self.mark("an expired view")
            }
            Err(refusal) => panic!("{refusal}"),
        }
    }

    fn step(&mut self) {
        let index = *Index::ALL.choose(&mut self.random).unwrap();
        match self.random.random_range(0..100) {
            0..30 => self.commit(index),
            30..40 => self.follow(index, true),
            40..62 => self.follow(index, false),
            62..82 => self.upkeep(index),
            82..84 => self.crash(index),
            84..86 => self.direct(),
            _ => self.check(),
        }
    }
}

fn assert_is_prefix(shallow: &Gathered, deep: &Gathered, search: &Search) {
    let (depth, most) = (search.depth as usize, search.candidates as usize);
    for (shallow, deep) in [(&shallow.keyword, &deep.keyword), (&shallow.dense, &deep.dense)] {
        let least = deep.candidates.get(depth - 1).map_or(f32::NEG_INFINITY, |last| last.score);
        let length = deep.candidates.partition_point(|candidate| candidate.score >= least).min(most);
        assert_eq!(shallow.candidates, deep.candidates[..length]);
        let last = shallow.candidates.get(most - 1);
        let before = deep.left_out.iter().filter(|out| {
            out.score >= least && last.is_none_or(|last| (last.score, out.key) < (out.score, last.key))
        });
        assert_eq!(shallow.left_out, before.copied().collect::<Vec<_>>());
    }
}

fn check_random_histories(extras: Extras) {
    let (seeds, steps, paths) = match extras {
        Extras::Turnover => (20, 1500, 11),
        _ => (60, 500, 10),
    };
    let seeds = std::env::var("STORE_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let mut marks = BTreeMap::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed, extras);
        (0..steps).for_each(|_| world.step());
        marks.extend(world.marks);
    }
    assert_eq!(marks.len(), paths, "some path never ran: {marks:?}");
}

#[test]
fn random_histories_agree_with_the_model() {
    check_random_histories(Extras::None);
}

#[test]
fn random_histories_with_blank_token_vectors_agree_with_the_model() {
    check_random_histories(Extras::Blanks);
}

#[test]
fn random_histories_of_earlier_releases_agree_with_the_model() {
    check_random_histories(Extras::Upgraded);
}

#[test]
fn random_histories_with_doubts_agree_with_the_model() {
    check_random_histories(Extras::Doubts);
}

#[test]
fn random_histories_with_restored_removals_agree_with_the_model() {
    check_random_histories(Extras::Restores);
}

#[test]
fn random_histories_that_reach_the_cold_store_agree_with_the_model() {
    check_random_histories(Extras::Turnover);
}

#[test]
fn random_histories_whose_watermarks_come_and_go_agree_with_the_model() {
    for (seed, extras) in (0..6).zip([Extras::None, Extras::Doubts, Extras::Restores].into_iter().cycle()) {
        println!("seed {seed}");
        let mut world = World::new(seed, extras);
        world.history.has_watermark = |index, commit| (commit.0 + 3 * index as u64) % 30 < 24;
        (0..1000).for_each(|_| world.step());
    }
}

#[test]
fn one_two_and_eight_partitions_give_the_same_scores() {
    let random = &mut StdRng::seed_from_u64(8);
    let mut history = History::new();
    for revision in 1..6 {
        let op = |document| {
            if random.random_bool(0.15) { Op::Delete(document, revision) } else { put(document, revision) }
        };
        history.commit_to_all((0..600).step_by(revision as usize).map(op));
    }
    let clusters = [1, 2, 8].map(|partitions| -> Vec<Store> {
        (0..partitions)
            .map(|partition| partition_of(&history, SlotRange::of_partition(partition, partitions)))
            .collect()
    });
    for _ in 0..40 {
        let search = Search { exact: true, candidates: 50, depth: 50, ..random_search(random) };
        let view =
            View { at: PerIndex::from_fn(|_| Commit(random.random_range(1..=5))), seals: history.newest() };
        let [one, two, eight] = [0, 1, 2].map(|cluster| merged(&clusters[cluster], &search, view));
        assert!(one == two && one == eight, "{search:?}");
        assert!(!one[1].is_empty() || search.court == Some(4) || search.query().binds());
    }
}

fn partition_of(history: &History, slots: SlotRange) -> Store {
    let store = caught_up(MemoryDisk::new(0), history, slots);
    compact(&store);
    store
}

/// Opens a store of these slots, and applies the commits that it lacks.
fn caught_up(disk: MemoryDisk, history: &History, slots: SlotRange) -> Store {
    let store = Store::open(Arc::new(disk), StoreConfig::new(slots, DENSE_DIMS, TOKEN_DIMS)).unwrap();
    for (index, commits) in history.commits.iter() {
        for (record, mut changes) in commits.iter().skip(store.applied()[index].0 as usize).cloned() {
            changes.puts.retain(|put| slots.contains(put.key));
            store.apply(index, &[(record, changes)]);
        }
    }
    store
}

/// Each stage's cluster-wide candidates.
fn merged(partitions: &[Store], search: &Search, view: View) -> [Vec<Candidate>; 2] {
    let mut statistics = Statistics::default();
    partitions.iter().for_each(|store| statistics.add(&search.statistics(store, view).unwrap()));
    let request = search.request(view, statistics);
    let mut lists = [Vec::new(), Vec::new()];
    for store in partitions {
        let gathered = store.gather(&request, &|| false, &mut |_| ()).unwrap();
        lists[0].extend(gathered.keyword.candidates);
        lists[1].extend(gathered.dense.candidates);
    }
    lists.map(|mut list| {
        list.sort_by(|a, b| b.score.total_cmp(&a.score).then(a.key.cmp(&b.key)));
        list.truncate(search.candidates as usize);
        list
    })
}
