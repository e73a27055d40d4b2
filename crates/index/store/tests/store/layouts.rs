//! Each way of storing a field, through each shortcut that a filter can take in a large store with a trained codebook.
//! The answers must be those of the filter's definition, and bit for bit those of a store that takes no shortcut.

use std::{collections::BTreeSet, ops::Bound, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Condition, DocKey, Filter, Index, Scalar, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Count, Gathered, Selection};
use tidemark_store::{Store, StoreConfig};
use tidemark_vector::{Corpus, Directive, Sample};

use crate::{
    history::{
        DENSE_DIMS, Filing, History, Op, TOKEN_DIMS, coarse_vector, compact, eager_config, key, open, restart,
    },
    queries::{Search, keys},
};

/// Past the size at which a keyword segment's columns get indexes.
const DOCUMENTS: u32 = 18_000;

/// Gives the JSON of the field `f`, if the document has it, from a random number.
type Layout = fn(u32) -> Option<String>;

#[test]
fn a_narrow_column() {
    compare(|number| Some(format!("{}", number % 40)));
}

#[test]
fn a_wide_column() {
    compare(|number| Some(format!("{}", number % 600)));
}

#[test]
fn a_list() {
    compare(|number| Some(format!("[{},{}]", number % 40, number / 40 % 40)));
}

#[test]
fn a_field_that_few_documents_have() {
    compare(|number| (number / 4).is_multiple_of(10).then(|| format!("{}", number % 4)));
}

#[test]
fn a_column_but_for_a_few_lists() {
    compare(|number| Some(if number % 5000 == 0 { "[1,2]".into() } else { format!("{}", number % 40) }));
}

struct Filings {
    layout: Layout,
    random: StdRng,
    history: History,
    /// By document. Nothing, once it is sealed.
    fields: Vec<Option<String>>,
}

impl Filings {
    fn put(&mut self, documents: impl Iterator<Item = u32>, revision: u64) {
        let puts = documents.map(|document| {
            let filing = Filing {
                text: "court".into(),
                vector: (0..DENSE_DIMS).map(|_| self.random.random_range(-1.0..1.0)).collect(),
                tokens: vec![1.0; TOKEN_DIMS],
                other_field: (self.layout)(self.random.random()),
                ..Filing::from_seed(self.random.random())
            };
            self.fields[document as usize] = Some(filing.fields());
            Op::Put(document, revision, filing)
        });
        let puts = Vec::from_iter(puts);
        self.history.commit_to_all(puts);
    }

    fn train(&mut self, store: &Store) {
        let (mut sample, generation) = (Sample::new(DENSE_DIMS), store.assignment().0.newest().retrained());
        store.sample(4000, &mut sample);
        let install = tidemark_vector::train(generation, &sample, 64, 1, &|| false).unwrap();
        for directive in [install, Directive::Move { generation, below: 256 }] {
            self.history.directives.push(directive.encode());
            self.history.commit(Index::Dense, []);
        }
    }

    fn matches(&self, filter: &Filter) -> BTreeSet<DocKey> {
        let passes = |fields: &Option<String>| fields.as_ref().is_some_and(|json| filter.matches_json(json));
        (0..).zip(&self.fields).filter(|(_, fields)| passes(fields)).map(|(it, _)| key(it)).collect()
    }
}

fn filters() -> Vec<Filter> {
    let any_of = |values: &[i128]| Condition::AnyOf(values.iter().copied().map(Scalar::Integer).collect());
    let below = |end| Condition::Range(Bound::Unbounded, Bound::Excluded(Scalar::Integer(end)));
    let conditions = [any_of(&[1]), any_of(&[0, 2, 17]), below(12), below(300)];
    let alone_and_with_court = |condition: Condition| {
        let (own, court) = (("f".to_string(), condition), ("court".to_string(), any_of(&[2])));
        [Filter(vec![own.clone()]), Filter(vec![own, court])]
    };
    let own = |condition| Filter(vec![("f".into(), condition)]);
    let court = ("court".to_string(), any_of(&[2]));
    let either = Condition::Any(vec![own(any_of(&[1])), Filter(vec![court.clone()])]);
    let nested = [Filter(vec![court, own(below(3)).negated()]), Filter(vec![(Filter::ANY.into(), either)])];
    conditions.into_iter().flat_map(alone_and_with_court).chain(nested).collect()
}

fn gather(store: &Store, search: &Search, filter: &Filter, view: View) -> Gathered {
    let mut request = search.request(view, search.statistics(store, view).unwrap());
    request.filter = Arc::new(filter.clone());
    store.gather(&request, &|| false, &mut |_| ()).unwrap()
}

fn count(store: &Store, filter: &Filter, view: View) -> u64 {
    let selection = Selection {
        view,
        keyword: None,
        further: Default::default(),
        filter: Arc::new(filter.clone()),
        same_revision: false,
        since: None,
    };
    let request =
        Count { selection, facets: Vec::new(), facet_bytes: 0, page: None, gaps: Default::default() };
    store.count(&request, &|| false).unwrap().total
}

fn check(fast: &Store, plain: &Store, filings: &mut Filings, view: View) {
    for filter in filters() {
        let (matches, vector) = (filings.matches(&filter), coarse_vector(&mut filings.random, DENSE_DIMS));
        assert!(!matches.is_empty(), "{filter:?}");
        assert_eq!(count(fast, &filter, view), matches.len() as u64, "{filter:?}");

        let all = Search { exact: true, candidates: DOCUMENTS, depth: DOCUMENTS, ..Search::default() };
        let Gathered { keyword, dense, .. } = gather(fast, &all, &filter, view);
        for found in [keys(&keyword), keys(&dense)] {
            assert_eq!(found.len(), matches.len(), "{filter:?}");
            assert!(BTreeSet::from_iter(found) == matches, "{filter:?}");
        }

        let usual = Search { vector, candidates: 100, depth: 100, ..Search::default() };
        let exact = Search { exact: true, ..usual.clone() };
        let zero = Search { vector: vec![0.0; DENSE_DIMS], ..usual.clone() };
        for search in [usual, exact, zero] {
            let [found, expected] = [fast, plain].map(|store| gather(store, &search, &filter, view));
            assert!(found == expected, "{search:?} with {filter:?}");
        }
    }
}

fn compare(layout: Layout) {
    let (random, fields) = (StdRng::seed_from_u64(1), vec![None; DOCUMENTS as usize]);
    let filings = &mut Filings { layout, random, history: History::new(), fields };
    let disk = MemoryDisk::new(0);
    let fast = open(&disk);
    let no_shortcuts = StoreConfig { min_projected_rows: u32::MAX, ..eager_config() };
    let plain = Store::open(Arc::new(MemoryDisk::new(0)), no_shortcuts).unwrap();
    let feed = |filings: &Filings| [&fast, &plain].map(|store| filings.history.feed(store));

    filings.put(0..DOCUMENTS, 1);
    feed(filings);
    filings.train(&plain);
    filings.history.expire();
    feed(filings);
    // The first filtered search is what asks for copies of the fields.
    gather(&fast, &Search::default(), &filters()[0], filings.history.view());
    compact(&fast);
    check(&fast, &plain, filings, filings.history.view());

    filings.put((0..DOCUMENTS).step_by(50), 2);
    feed(filings);
    compact(&fast);
    let pinned = filings.history.newest();
    check(&fast, &plain, filings, filings.history.view());

    // So many later seals make an approximate search fall back on deeper passes.
    let sealed = (0..DOCUMENTS).filter(|document| document % 3 > 0);
    sealed.clone().for_each(|document| filings.fields[document as usize] = None);
    filings.history.commit(Index::Token, sealed.map(|document| Op::Delete(document, 2)));
    feed(filings);
    let view = View { at: pinned, seals: filings.history.newest() };
    check(&fast, &plain, filings, view);

    compact(&fast);
    let fast = restart(fast, &disk);
    fast.warm_up().unwrap();
    check(&fast, &plain, filings, view);
}
