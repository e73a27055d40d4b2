//! A search has only some of its values, groups or cases at hand at once, and that changes no answer. This test has a
//! process to itself, since it counts the heap.

#[allow(dead_code)]
#[path = "store/history.rs"]
mod history;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    fmt::Debug,
    sync::{
        Arc,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
};

use history::{Filing, History, Op, eager_config};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{FieldRoles, Index};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Collapse, Count, FacetWanted, Grouping, ListGroups, LookUp, PageWanted, Selection};
use tidemark_store::{Store, StoreConfig};
use tidemark_text::{CaseName, Query, Syntax};

const FILINGS: u32 = 10_000;
/// A search may keep a few numbers for each row and value of a segment.
const MOST_BYTES_A_FILING: isize = 50;

static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);
static PEAK_BYTES: AtomicIsize = AtomicIsize::new(0);

struct Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = layout.size() as isize;
        PEAK_BYTES.fetch_max(HEAP_BYTES.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size() as isize, Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Requires that the store with little memory gives the other's answer, and keeps to its bound.
fn compare<T: PartialEq + Debug>(what: &str, [ample, small]: &[Store; 2], ask: impl Fn(&Store) -> T) -> T {
    let before = HEAP_BYTES.load(Relaxed);
    PEAK_BYTES.store(before, Relaxed);
    let answer = ask(small);
    let each = (PEAK_BYTES.load(Relaxed) - before) / FILINGS as isize;
    println!("{what}: {each} bytes a filing");
    assert_eq!(answer, ask(ample), "{what}");
    assert!(each <= MOST_BYTES_A_FILING, "{what} took {each} bytes a filing");
    answer
}

#[test]
fn sorts_facets_groups_and_look_ups_take_little_memory_for_each_match() {
    let (random, mut history) = (&mut StdRng::seed_from_u64(0), History::new());
    let puts = Vec::from_iter((0..FILINGS).map(|document| {
        let titles = (0..random.random_range(0..4))
            .map(|_| format!("State v. Roe {}", random.random_range(0..FILINGS)));
        let other_field = Some(format!("{:?}", Vec::from_iter(titles)));
        let court = random.random_range(0..FILINGS / 2);
        Op::Put(document, 1, Filing { court, other_field, ..Filing::from_seed(document.into()) })
    }));
    // A look-up begins with the longest texts. Few of those have token vectors, so it needs several lots.
    let has_tokens = |op: &&Op| matches!(op, Op::Put(document, _, filing) if filing.text.len() < 25 || document % 100 == 0);
    history.commit(Index::Token, Vec::from_iter(puts.iter().filter(has_tokens).cloned()));
    history.commit(Index::Dense, puts.clone());
    history.commit(Index::Keyword, puts);
    let stores = [1 << 30, 2 << 20].map(|ordering_bytes| {
        let store =
            Store::open(Arc::new(MemoryDisk::new(0)), StoreConfig { ordering_bytes, ..eager_config() })
                .unwrap();
        history.feed(&store);
        store
    });
    let (view, (further, filter)) = (history.view(), Default::default());
    let selection = Selection { view, keyword: None, further, filter, same_revision: false, since: None };
    let count = |what: &str, facets, page| {
        let count =
            Count { selection: selection.clone(), facets, facet_bytes: 2000, page, gaps: Default::default() };
        compare(what, &stores, |store| store.count(&count, &|| false).unwrap())
    };

    for (field, other) in [("f", "court"), ("court", "f")] {
        count("a facet", vec![FacetWanted { field: field.into(), from: "5".into() }], None);
        for fields in [&[][..], &[other], &[field, other]] {
            let grouping = Grouping { fields: fields.iter().map(|&it| it.into()).collect() };
            let page = |after, only| {
                let collapse = (!fields.is_empty()).then(|| Collapse { grouping: grouping.clone(), only });
                let page = PageWanted {
                    field: field.into(),
                    is_descending: field == "f",
                    after,
                    limit: 50,
                    collapse,
                };
                count("a page", Vec::new(), Some(page))
            };
            let second = page(page(None, None).page.pop(), None);
            if !fields.is_empty() {
                page(None, Some(second.groups.iter().flatten().map(|it| it.0).collect()));
                let mut call = ListGroups { selection: selection.clone(), grouping, after: None, most: 50 };
                for _ in 0..2 {
                    call.after =
                        compare("groups", &stores, |store| store.list_groups(&call, &|| false).unwrap())
                            .groups
                            .pop();
                }
            }
        }
    }

    let mut name = CaseName::find("State v. Roe").unwrap();
    name.words.iter_mut().for_each(|word| word.weight = 10);
    for citations in [None, Some(Arc::new(Query::parse("roe", Syntax::Legal).unwrap()))] {
        let call = LookUp {
            view,
            filter: Arc::default(),
            same_revision: false,
            roles: Arc::new(FieldRoles {
                searchable: Vec::new(),
                title: "f".into(),
                citation: "f".into(),
                date: "filed".into(),
            }),
            citations,
            titles: None,
            name: Some(Arc::new(name.clone())),
            required: None,
            most: 50,
            since: None,
        };
        // The first search of a field makes its index of words.
        stores[1].look_up(&call, &|| false).unwrap();
        let found = compare("a look-up", &stores, |store| store.look_up(&call, &|| false).unwrap());
        assert_eq!((found.cases.len(), found.left_out.len()), (50, 50));
    }
}
