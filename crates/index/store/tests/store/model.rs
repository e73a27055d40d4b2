//! The promises, written as plainly as possible: a full copy of each index at every commit.

use std::collections::BTreeMap;

use tidemark_core::{
    Cause, Commit, CommitStamp, Commits, DocKey, Doubt, Filter, Index, Level, PerIndex, PutStamp, PutVersion,
    Revision, Settled, Timestamp, View,
};
use tidemark_requests::{
    Content, Fetch, GetStandings, Inventory, List, ListDoubts, Missing, MissingDocument, Prepare, Removal,
    Scope, StageList, Wall,
};
use tidemark_store::Store;
use tidemark_text::Statistics;

use crate::{
    history::{Filing, Op, TOKEN_DIMS, id, key, of_court},
    queries::{self, Search},
};

#[derive(Clone)]
struct Held {
    revision: u64,
    stamp: PutStamp,
    filing: Filing,
    /// Each revision that the index has got since it last lacked the document, and when.
    arrivals: Vec<(u64, Timestamp)>,
}

impl Held {
    fn version(&self) -> PutVersion {
        PutVersion { revision: Revision(self.revision), stamp: self.stamp }
    }
}

#[derive(Clone, Default)]
struct State {
    held: BTreeMap<u32, Held>,
    deleted: BTreeMap<u32, u64>,
    removed: Vec<Removal>,
    doubts: Vec<Doubt>,
    settled: Vec<Settled>,
    has_watermark: bool,
}

fn fills_a_lack(index: Index, put: PutVersion, removed: &Removal) -> bool {
    index != Index::Keyword && put == PutVersion { stamp: PutStamp::ZERO, ..removed.version }
}

impl State {
    fn has_settled(&self, doubt: &Doubt) -> bool {
        self.settled.iter().any(|it| (it.key, it.nonce) == (doubt.key, doubt.nonce))
    }

    fn highest_removed(&self, document: u32) -> Option<PutVersion> {
        self.removed.iter().filter(|it| it.key == key(document)).map(|it| it.version).max()
    }
}

pub struct Model {
    pub documents: u32,
    states: PerIndex<Vec<State>>,
}

impl Model {
    pub fn new(documents: u32) -> Self {
        Self { documents, states: PerIndex::from_fn(|_| vec![State::default()]) }
    }

    pub fn commit(&mut self, index: Index, stamp: CommitStamp, ops: &[Op]) {
        let mut state = self.states[index].last().unwrap().clone();
        state.has_watermark = stamp.source_time.is_some();
        for op in ops {
            if let &Op::Delete(document, revision) = op {
                let deleted = state.deleted.entry(document).or_default();
                *deleted = revision.max(*deleted);
                state.held.retain(|&other, held| other != document || held.revision > revision);
            } else if let &Op::Settle(settled) = op {
                state.settled.extend((!state.settled.contains(&settled)).then_some(settled));
            }
        }
        for op in ops {
            if let &Op::Remove(removal) = op {
                let is_named = |&document: &u32, held: &mut Held| {
                    removal == Removal { key: key(document), version: held.version() }
                };
                state.removed.extend(state.held.extract_if(.., is_named).map(|_| removal));
            } else if let &Op::RestoreRemoval(removal) = op {
                let had_lost = |held: &Held| {
                    held.version() < removal.version && !fills_a_lack(index, held.version(), &removal)
                };
                state.held.retain(|&document, held| key(document) != removal.key || !had_lost(held));
                state.removed.push(removal);
            }
        }
        // A veil is a doubt through its revision, and comes before the commit's other facts. An old finding is a doubt too.
        let veils = ops
            .iter()
            .filter_map(|op| if let Op::Veil(veil) = op { Some((0, Doubt::of_veil(veil))) } else { None });
        let others = ops.iter().enumerate().filter_map(|(place, op)| match op {
            Op::Doubt(doubt) => Some((place, doubt.clone())),
            Op::Settle(settled) => Some((place, settled.reopened()?)),
            _ => None,
        });
        for (place, doubt) in veils.chain(others) {
            let is_its_own = |key, nonce| (key, nonce) == (doubt.key, doubt.nonce);
            let is_known = self.states[index].last().unwrap().has_settled(&doubt)
                || ops[..place].iter().any(|op| matches!(op, Op::Settle(it) if is_its_own(it.key, it.nonce)))
                || state.doubts.iter().any(|it| is_its_own(it.key, it.nonce))
                || state.doubts.iter().any(|it| {
                    it.key == doubt.key
                        && [it.cause, doubt.cause] == [Cause::Veil; 2]
                        && it.through >= doubt.through
                });
            let is_moot = state
                .deleted
                .iter()
                .any(|(&it, &deleted)| deleted >= doubt.through.0 && key(it) == doubt.key);
            state.doubts.extend((!is_known && !is_moot).then_some(doubt));
        }
        let before = state.held.clone();
        for op in ops {
            let Some((document, version, filing)) = op.as_put(stamp.commit) else { continue };
            let revision = version.revision.0;
            let order = |held: &Held| (revision, version.stamp).cmp(&(held.revision, held.stamp));
            // A tie is lost to an earlier commit's put, and won against an earlier put of this commit.
            let wins = before.get(&document).is_none_or(|held| order(held).is_gt())
                && state.held.get(&document).is_none_or(|held| order(held).is_ge());
            let deleted = state.deleted.get(&document).copied().unwrap_or(0);
            let is_late = state
                .removed
                .iter()
                .filter(|it| it.key == key(document))
                .any(|removed| version <= removed.version && !fills_a_lack(index, version, removed));
            if revision > deleted && wins && !is_late {
                let mut arrivals = before.get(&document).map(|old| old.arrivals.clone()).unwrap_or_default();
                arrivals.push((revision, stamp.time));
                state.held.insert(
                    document,
                    Held { revision, stamp: version.stamp, filing: filing.clone(), arrivals },
                );
            }
        }
        self.states[index].push(state);
    }

    fn at(&self, view: View, index: Index) -> &State {
        &self.states[index][view.at[index].0 as usize]
    }

    fn sealed(&self, view: View, document: u32) -> u64 {
        let deleted = |index| self.states[index][view.seals[index].0 as usize].deleted.get(&document);
        Index::ALL.into_iter().filter_map(deleted).copied().max().unwrap_or(0)
    }

    fn doubts(&self, view: View, document: u32) -> Vec<Doubt> {
        let (key, sealed) = (key(document), self.sealed(view, document));
        let raised = self.states.keyword[view.seals.keyword.0 as usize].doubts.iter();
        let own = raised.filter(|it| it.key == key && it.through.0 > sealed);
        own.filter(|it| !self.at(view, Index::Keyword).has_settled(it)).cloned().collect()
    }

    fn unsealed(&self, view: View, document: u32) -> PerIndex<Option<&Held>> {
        let doubted = self.doubts(view, document).iter().map(|it| it.through.0).max();
        self.unsealed_above(view, document, doubted.unwrap_or(0))
    }

    fn unsealed_above(&self, view: View, document: u32, doubted: u64) -> PerIndex<Option<&Held>> {
        let sealed = self.sealed(view, document).max(doubted);
        PerIndex::from_fn(|index| {
            self.at(view, index).held.get(&document).filter(|held| held.revision > sealed)
        })
    }

    fn newest(&self) -> View {
        let newest = self.states.map(|states| Commit(states.len() as u64 - 1));
        View { at: newest, seals: newest }
    }

    pub fn open_doubts(&self, document: u32) -> Vec<Doubt> {
        self.doubts(self.newest(), document)
    }

    /// What an earlier release's erasure may have asked of an index now.
    pub fn erased(&self, index: Index, document: u32) -> Option<Removal> {
        let held = self.states[index].last().unwrap().held.get(&document)?;
        let is_veiled = |doubt: &Doubt| doubt.is_of_upgrade() && held.revision <= doubt.through.0;
        self.open_doubts(document)
            .iter()
            .any(is_veiled)
            .then(|| Removal { key: key(document), version: held.version() })
    }

    /// Whether some index holds an unsealed revision that a doubt hides.
    fn is_withheld(&self, view: View, document: u32) -> bool {
        let shown = self.unsealed(view, document).values().flatten().count();
        shown < self.unsealed_above(view, document, 0).values().flatten().count()
    }

    fn missing(&self, view: View, index: Index, with_edits: bool) -> Vec<MissingDocument> {
        let with_edits = with_edits && !self.at(view, index).has_watermark;
        let missing = |document| {
            let has = self.unsealed(view, document);
            let doubted = self.doubts(view, document).iter().map(|it| it.through.0).max();
            let doubted = doubted.filter(|_| self.unsealed_above(view, document, 0)[index].is_some());
            let removed = self.at(view, index).highest_removed(document).map(|it| it.revision.0);
            let cut = self.sealed(view, document).max(doubted.or(removed).unwrap_or(0));
            let own = has[index].map(|held| held.revision);
            let cut = own.unwrap_or(cut);
            let since = |holder| {
                let held: &Held =
                    has[holder].filter(|it| own.is_none_or(|own| with_edits && it.revision > own))?;
                Some(held.arrivals.iter().find(|arrival| arrival.0 > cut || arrival.0 == held.revision)?.1)
            };
            let since = Index::ALL.into_iter().filter_map(since).min()?;
            Some(MissingDocument { since, key: key(document), id: id(document), is_waived: false })
        };
        let mut all: Vec<_> = (0..self.documents).filter_map(missing).collect();
        all.sort_by_key(|document| (document.since, document.key));
        all
    }

    /// Of the texts that the commit holds and that are `counted`.
    fn statistics(&self, view: View, search: &Search, counted: impl Fn(u32, &Held) -> bool) -> Statistics {
        let held = || self.at(view, Index::Keyword).held.iter().filter(|it| counted(*it.0, it.1));
        let texts = || held().map(|(_, held)| held.filing.text.split_whitespace());
        let frequency =
            |word: &str| texts().filter(|text| text.clone().any(|other| other == word)).count() as u64;
        Statistics {
            documents: texts().count() as u64,
            total_length: texts().flatten().count() as u64,
            // A forbidden word scores nothing, so it is not counted.
            frequencies: search
                .query()
                .terms()
                .iter()
                .map(|term| if term.repeats > 0 { frequency(&term.text) } else { 0 })
                .collect(),
        }
    }

    /// From level 8 on, withheld and walled texts don't count.
    fn check_statistics(&self, store: &Store, view: View, search: &Search) {
        let state = self.at(view, Index::Keyword);
        let is_withheld = |document, held: &Held| {
            let covers = |it: &&Doubt| it.key == key(document) && held.revision <= it.through.0;
            state.doubts.iter().filter(covers).any(|it| !state.has_settled(it))
        };
        let request = Prepare { at: view.at, query: Some(search.query()), gaps: None };
        for court in [None, Some(0), Some(1)] {
            let wall = court.map(|court| Wall::new(&Filter(vec![of_court(court).negated()])));
            let scope = wall.map_or(Scope::Whole, Scope::Behind);
            let found = Level::L8.apply(|| store.within(&scope).prepare(&request, &|| false)).unwrap();
            let counted =
                |document, held: &Held| !is_withheld(document, held) && Some(held.filing.court) != court;
            assert_eq!(found.statistics.unwrap(), self.statistics(view, search, counted), "{court:?}");
        }
    }

    /// Checks a search that is deep and exact enough to return every document that it may.
    pub fn check_search(&self, store: &Store, view: View, search: &Search) {
        let search =
            &Search { exact: true, candidates: self.documents, depth: self.documents + 1, ..search.clone() };
        let (query, statistics) = (search.query(), self.statistics(view, search, |_, _| true));
        self.check_statistics(store, view, search);
        assert_eq!(search.statistics(store, view).unwrap(), statistics);
        let gathered = search.run(store, view);

        let passes = |held: &Held| {
            search.court.is_none_or(|court| court == held.filing.court)
                && (!query.binds() || query.matches(&held.filing.text))
        };
        self.check_stage(view, search, &gathered.keyword, |has| {
            let held = has.keyword.filter(|held| passes(held) && query.matches(&held.filing.text))?;
            Some(bm25(search, &statistics, &held.filing.text))
        });
        self.check_stage(view, search, &gathered.dense, |has| {
            let is_free = search.court.is_none() && !query.binds();
            has.dense
                .filter(|_| is_free || has.keyword.is_some_and(passes))
                .map(|held| dot(&held.filing.vector, &search.vector))
        });

        for (index, gaps) in gathered.gaps.iter() {
            let oldest = self.missing(view, index, false).into_iter().take(1).map(|gap| gap.since);
            assert!(gaps.iter().map(|gap| gap.since).eq(oldest));
        }
    }

    fn check_stage(
        &self,
        view: View,
        search: &Search,
        list: &StageList,
        score: impl Fn(&PerIndex<Option<&Held>>) -> Option<f32>,
    ) {
        let mut expected = BTreeMap::new();
        for document in 0..self.documents {
            let has = self.unsealed(view, document);
            let newest = has.values().flatten().map(|held| held.revision).max();
            if let Some(score) = score(&has) {
                let mut has = has
                    .map(|held| held.filter(|held| !search.same_revision || Some(held.revision) == newest));
                has.token = has.token.filter(|held| held.filing.tokens.iter().any(|&value| value != 0.0));
                expected.insert(key(document), (score, has));
            }
        }
        let is_close = |found: f32, wanted: f32| (found - wanted).abs() <= 0.04;
        for candidate in &list.candidates {
            let (score, has) = expected.remove(&candidate.key).expect("a candidate that should not be one");
            assert!(has.values().all(Option::is_some), "an ineligible candidate");
            assert!(is_close(candidate.score, score), "{candidate:?} should score {score}");
            let token_score = max_sim(&search.tokens, &has.token.unwrap().filing.tokens);
            assert!(is_close(candidate.token_score, token_score), "{candidate:?} should have {token_score}");
        }
        for left_out in &list.left_out {
            let (score, has) =
                expected.remove(&left_out.key).expect("left out, but would not be a candidate");
            assert!(is_close(left_out.score, score) && left_out.lacking.values().any(|&lacks| lacks));
            assert_eq!(left_out.lacking, has.map(Option::is_none));
        }
        assert_eq!(expected.keys().collect::<Vec<_>>(), Vec::<&DocKey>::new(), "these were not returned");
        assert!(list.candidates.is_sorted_by(|a, b| (b.score, a.key) < (a.score, b.key)));
        assert!(list.left_out.is_sorted_by(|a, b| (b.score, a.key) < (a.score, b.key)));
    }

    /// Each unsealed document that matches, with its court and the indexes that lack it.
    pub fn matches(&self, view: View, search: &Search, has_text: bool) -> Vec<(u32, u32, PerIndex<bool>)> {
        let query = search.query();
        let describe = |document| {
            let has = self.unsealed(view, document);
            let Filing { text, court, .. } = &has.keyword?.filing;
            let newest = has.values().flatten().map(|held| held.revision).max();
            let lacks =
                has.map(|held| held.is_none_or(|held| search.same_revision && Some(held.revision) != newest));
            let passes =
                search.court.is_none_or(|wanted| wanted == *court) && (!has_text || query.matches(text));
            passes.then_some((document, *court, lacks))
        };
        (0..self.documents).filter_map(describe).collect()
    }

    /// Whether some index holds a revision or content of the document that it has not held all the while from `since`.
    /// The end of a doubt over one of those revisions counts too.
    pub fn is_new(&self, view: View, since: Commits, document: u32) -> bool {
        let (then, now) = (
            &self.states.keyword[since.keyword.min(view.at.keyword).0 as usize],
            self.at(view, Index::Keyword),
        );
        let kept = self.unsealed_above(view, document, 0);
        let has_ended = |it: &&Doubt| it.key == key(document) && now.has_settled(it) && !then.has_settled(it);
        if now
            .doubts
            .iter()
            .filter(has_ended)
            .any(|it| kept.values().flatten().any(|held| held.revision <= it.through.0))
        {
            return true;
        }
        Index::ALL.into_iter().any(|index| {
            let held_at = |commit: u64| self.states[index][commit as usize].held.get(&document);
            let Some(now) = held_at(view.at[index].0) else { return false };
            let is_same = |then: &&Held| {
                then.revision == now.revision
                    && (then.filing == now.filing || then.filing.content(index) == now.filing.content(index))
            };
            (since[index].0..view.at[index].0).any(|commit| held_at(commit).filter(is_same).is_none())
        })
    }

    pub fn check_missing(&self, store: &Store, view: View, index: Index, limit: u32) {
        [false, true]
            .into_iter()
            .for_each(|with_edits| self.check_lacks(store, view, index, limit, with_edits));
    }

    fn check_lacks(&self, store: &Store, view: View, index: Index, limit: u32, with_edits: bool) {
        let mut found: Vec<MissingDocument> = Vec::new();
        loop {
            let after = found.last().map(|last| (last.since, last.key));
            let page = store
                .missing(&Missing {
                    view,
                    index,
                    waiver: None,
                    after,
                    limit,
                    with_edits: tidemark_core::Since(with_edits),
                })
                .unwrap();
            let is_last = page.len() < limit as usize;
            found.extend(page);
            if is_last {
                return assert_eq!(found, self.missing(view, index, with_edits));
            }
        }
    }

    pub fn check_documents(&self, store: &Store, view: View) {
        let request = Fetch { view, keys: (0..self.documents).map(key).collect(), snippets: None };
        for (document, fetched) in (0..).zip(store.fetch(&request, &|| false).unwrap()) {
            let has = self.unsealed(view, document);
            let expected = PerIndex::try_from_fn(|index| has[index].ok_or(())).ok().map(|has| {
                (id(document), has.map(|held| Revision(held.revision)), has.keyword.filing.fields())
            });
            assert_eq!(fetched.map(|fetched| (fetched.id, fetched.revisions, fetched.fields)), expected);
        }
        for index in Index::ALL {
            let state = self.at(view, index);
            for (document, found) in (0..).zip(queries::read(store, view, index, 0..self.documents)) {
                assert_eq!(found.revision, state.held.get(&document).map(|held| Revision(held.revision)));
                assert_eq!(found.deleted_revision, state.deleted.get(&document).copied().map(Revision));
                let is_undeleted = found.revision > Some(Revision(self.sealed(view, document)));
                assert_eq!(found.is_withheld, is_undeleted && found.content.is_none());
                match (found.content, self.unsealed(view, document)[index].map(|held| &held.filing)) {
                    (None, None) => {}
                    (Some(Content::Keyword { text, fields }), Some(filing)) => {
                        assert_eq!((&text, fields), (&filing.text, filing.fields()));
                    }
                    (Some(Content::Vectors(vectors)), Some(filing)) => {
                        let written = if index == Index::Dense { &filing.vector } else { &filing.tokens };
                        let read = vectors.to_floats().concat();
                        assert!(
                            read.len() == written.len()
                                && read.iter().zip(written).all(|(a, b)| (a - b).abs() < 0.01)
                        );
                    }
                    (found, expected) => panic!("read {found:?} in place of {expected:?}"),
                }
            }
        }
    }

    /// Checks what sweeps, receipts and backups are told of rows.
    pub fn check_listing(&self, store: &Store, view: View, court: u32) {
        let request = List {
            view,
            filter: of_court(court),
            past_revisions_from: None,
            in_doubt: false,
            doubted: Default::default(),
            after: None,
            limit: self.documents,
        };
        let listed = store.list(&request, &|| false).unwrap();
        let keys = Vec::from_iter((0..self.documents).map(key));
        let standings = store.standings(&GetStandings { view, keys }).unwrap();
        for (document, standing) in (0..).zip(standings) {
            let shown = self.unsealed(view, document).keyword;
            let found = listed.iter().find(|it| it.key == key(document));
            let matching = shown.filter(|held| held.filing.court == court);
            assert_eq!(found.map(|it| it.revision.0), matching.map(|it| it.revision));
            let is_doubted = standing.held.keyword.is_some_and(|it| standing.doubt_over(it).is_some());
            assert_eq!(standing.held.keyword > Some(standing.sealed) && !is_doubted, shown.is_some());
        }
    }

    /// Checks what admins, writers and backups are told of doubts.
    pub fn check_doubts(&self, store: &Store, view: View, limit: u32) {
        let mut listed: Vec<(DocKey, Vec<Doubt>)> = Vec::new();
        loop {
            let request =
                ListDoubts { view, keys: None, rule: None, after: listed.last().map(|it| it.0), limit };
            let page = store.list_doubts(&request, &|| false).unwrap();
            let is_last = page.len() < limit as usize;
            listed.extend(page.into_iter().map(|it| (it.key, it.doubts)));
            if is_last {
                break;
            }
        }
        let withheld = (0..self.documents).filter(|&document| self.is_withheld(view, document));
        let withheld =
            BTreeMap::from_iter(withheld.map(|document| (key(document), self.doubts(view, document))));
        assert_eq!(listed, Vec::from_iter(withheld));

        let keys = Vec::from_iter((0..self.documents).map(key));
        let request =
            Inventory { index: Index::Keyword, at: view.at.keyword, after: None, limit: self.documents };
        let (inventory, state) =
            (store.inventory(&request, &|| false).unwrap(), self.at(view, Index::Keyword));
        for (document, standing) in (0..).zip(store.standings(&GetStandings { view, keys }).unwrap()) {
            let (key, deleted) = (key(document), state.deleted.get(&document));
            let settled = Vec::from_iter(state.settled.iter().filter(|it| it.key == key).copied());
            assert_eq!((standing.doubts, &standing.settled), (self.doubts(view, document), &settled));
            let own = state.doubts.iter().filter(|it| it.key == key && Some(&it.through.0) > deleted);
            let open = Vec::from_iter(own.filter(|it| !state.has_settled(it)).cloned());
            let stocked = inventory.iter().find(|it| it.key == key).cloned().unwrap_or_default();
            assert_eq!((stocked.doubts, stocked.settled), (open, settled));
        }
    }

    pub fn withheld_documents(&self, view: View) -> u64 {
        (0..self.documents).filter(|&document| self.is_withheld(view, document)).count() as u64
    }

    pub fn held_documents(&self, view: View) -> PerIndex<u64> {
        PerIndex::from_fn(|index| self.at(view, index).held.len() as u64)
    }
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn max_sim(query: &[f32], document: &[f32]) -> f32 {
    let best = |row| document.chunks(TOKEN_DIMS).map(|other| dot(row, other)).fold(f32::MIN, f32::max);
    query.chunks(TOKEN_DIMS).map(best).sum()
}

fn bm25(search: &Search, statistics: &Statistics, text: &str) -> f32 {
    let documents = statistics.documents as f32;
    let relative_length = text.split_whitespace().count() as f32 * documents / statistics.total_length as f32;
    let query = search.query();
    let terms = query.terms().iter().zip(&statistics.frequencies).map(|(term, &df)| {
        let tf = text.split_whitespace().filter(|word| *word == term.text).count() as f32;
        let idf = (1.0 + (documents - df as f32 + 0.5) / (df as f32 + 0.5)).ln();
        term.repeats as f32 * idf * tf / (tf + 1.2 * (0.25 + 0.75 * relative_length))
    });
    terms.sum()
}
