//! Files that go bad under an open store.

use std::{
    cell::Cell,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use tidemark_core::{Commit, Condition, Filter, Index, Scalar, View};
use tidemark_env::{Disk, MemoryDisk, RealDisk};
use tidemark_requests::{ExportPuts, Fetch, GatherHits, List, ReadError};
use tidemark_store::{Store, StoreError, Tier};
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    history::{DENSE_DIMS, Filing, History, Op, compact, eager_config, key, open},
    queries::Search,
};

/// Enough that most sections have pages of their own, so that a read which nobody notes is found out.
const DOCUMENTS: u32 = 2500;
const PAGE_BYTES: u64 = 4096;
const SECTOR_BYTES: u64 = 512;

fn put(document: u32, revision: u64) -> Op {
    let mut filing = Filing::from_seed(u64::from(document) << 20 | revision);
    filing.text += &format!(" of the docket{document} in the case{}", document % 40);
    filing.court = document % 1250;
    Op::Put(document, revision, filing)
}

fn saved() -> (History, MemoryDisk) {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    history.commit_to_all((0..DOCUMENTS).map(|document| put(document, 1)));
    let store = open(&disk);
    history.feed(&store);
    compact(&store);
    (history, disk)
}

type Request = Box<dyn Fn(&Store, &dyn Fn() -> bool) -> Result<String, ReadError>>;

fn requests(view: View) -> Vec<Request> {
    fn shown(answer: Result<impl std::fmt::Debug, ReadError>) -> Result<String, ReadError> {
        answer.map(|answer| format!("{answer:?}"))
    }
    let searches = [("court of case7", None), ("\"of the\"", None), ("docket1!", None), ("the", Some(700))];
    let mut requests: Vec<Request> = Vec::new();
    for (text, court) in searches {
        let search = Search { text: text.into(), court, candidates: 300, ..Search::default() };
        requests.push(Box::new(move |store, stop| {
            let gather = search.request(view, search.statistics(store, view)?);
            shown(store.gather_hits(&GatherHits { gather, hits: 20, with_texts: true }, stop, &mut |_| ()))
        }));
    }
    let keys: Vec<_> = (0..DOCUMENTS).step_by(29).map(key).collect();
    for keys in [keys.clone(), keys.iter().copied().step_by(6).collect()] {
        let fetch = Fetch { view, keys, snippets: Some(Search::default().query()) };
        requests.push(Box::new(move |store, stop| shown(store.fetch(&fetch, stop))));
    }
    let courts = Condition::AnyOf((0..1250).step_by(31).map(Scalar::Integer).collect());
    let list = List {
        view,
        filter: Filter([("court".into(), courts)].into()),
        past_revisions_from: Some(Commit::ZERO),
        in_doubt: false,
        doubted: Default::default(),
        after: None,
        limit: 100,
    };
    requests.push(Box::new(move |store, stop| shown(store.list(&list, stop))));
    for index in Index::ALL {
        let export = ExportPuts { index, at: view.at[index], keys: keys.clone() };
        requests.push(Box::new(move |store, stop| shown(store.export_puts(&export, stop))));
    }
    requests
}

/// Each page of each segment.
fn pages(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let segments = disk.snapshot().into_iter().filter(|(path, _)| path.ends_with(".segment"));
    segments
        .flat_map(|(path, bytes)| (0..bytes.len() as u64 / PAGE_BYTES).map(move |page| (path.clone(), page)))
        .collect()
}

/// Damages a page all over, so that any use of it shows. A second call mends it.
fn rot(disk: &MemoryDisk, path: &str, page: u64) {
    rot_bytes(disk, path, page * PAGE_BYTES..(page + 1) * PAGE_BYTES);
}

/// Likewise for one of its sectors, which is as much as the guard verifies alone.
fn rot_a_sector(disk: &MemoryDisk, path: &str, page: u64) {
    let start = page * PAGE_BYTES + page * 3 % 8 * SECTOR_BYTES;
    rot_bytes(disk, path, start..start + SECTOR_BYTES);
}

fn rot_bytes(disk: &MemoryDisk, path: &str, bytes: Range<u64>) {
    bytes.step_by(7).for_each(|byte| disk.rot_bit(path, byte * 8).unwrap());
}

/// Nothing, if nonsense stopped the job. In a server that is a crash, and the restart finds the damage.
fn unless_stopped<T>(job: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(job)).ok()
}

#[test]
fn no_bad_page_reaches_an_answer() {
    no_damage_reaches_an_answer(rot, When::InDoubt);
}

#[test]
fn no_bad_sector_reaches_an_answer() {
    no_damage_reaches_an_answer(rot_a_sector, When::InDoubt);
}

#[test]
fn no_bad_page_reaches_an_answer_that_trusts_its_files() {
    no_damage_reaches_an_answer(rot, When::Trusted);
}

#[test]
fn no_sector_that_goes_bad_during_a_request_reaches_its_answer() {
    no_damage_reaches_an_answer(rot_a_sector, When::Midway);
}

/// When the damage comes.
#[derive(Clone, Copy, PartialEq)]
enum When {
    /// After earlier page-ins.
    InDoubt,
    /// While all files are trusted.
    Trusted,
    /// The same, but once the request has begun.
    Midway,
}

/// Has all files verified whole, and runs searches until one takes no notes.
fn regain_trust(store: &Store, disk: &MemoryDisk, view: View) {
    let files = disk.list("store").unwrap().into_iter().map(|it| disk.list(&format!("store/{it}")));
    let files: usize = files.map(|names| names.map_or(0, |names| names.len())).sum();
    (0..files).for_each(|_| store.scrub().unwrap());
    // These pay off the second runs so far.
    let nothing = Fetch { view, keys: Vec::new(), snippets: None };
    (0..200).for_each(|_| drop(store.fetch(&nothing, &|| false)));
}

#[test]
fn a_search_that_a_page_in_overtakes_is_run_again_and_answers_as_before() {
    let (history, disk) = saved();
    disk.replace("other", &[0]).unwrap();
    let (store, view, search) = (open(&disk), history.view(), Search::default());
    let request = search.request(view, search.statistics(&store, view).unwrap());
    let expected = search.run(&store, view);
    let runs = |pages_in: bool| {
        let mut runs = 0;
        let mut lap = |stage| {
            runs += usize::from(stage == Index::Keyword);
            pages_in.then(|| disk.rot_bit("other", 0).unwrap());
        };
        assert_eq!(store.gather(&request, &|| false, &mut lap).unwrap(), expected);
        runs
    };
    for _ in 0..50 {
        assert_eq!([false, true, true].map(runs), [1, 2, 1]);
        regain_trust(&store, &disk, view);
    }
}

fn no_damage_reaches_an_answer(rot: fn(&MemoryDisk, &str, u64), when: When) {
    let (history, disk) = saved();
    let (mut store, requests) = (open(&disk), requests(history.view()));
    let expected: Vec<_> = requests.iter().map(|request| request(&store, &|| false).unwrap()).collect();
    let (mut answered, mut refused) = (0, 0);
    for (path, page) in pages(&disk) {
        for (request, expected) in requests.iter().zip(&expected) {
            if when != When::InDoubt {
                regain_trust(&store, &disk, history.view());
            }
            let is_rotten = Cell::new(false);
            let rot_once = || _ = (!is_rotten.replace(true)).then(|| rot(&disk, &path, page));
            if when != When::Midway {
                rot_once();
            }
            let stop = || {
                rot_once();
                false
            };
            let answer = unless_stopped(|| request(&store, &stop));
            rot_once();
            rot(&disk, &path, page);
            if let Some(Ok(answer)) = answer {
                assert!(answer == *expected, "page {page} of {path} changed an answer");
                answered += 1;
                continue;
            }
            assert!(matches!(store.ensure_sound(), Err(StoreError::Damaged { file, .. }) if file == path));
            let again = request(&store, &|| false);
            assert!(matches!(again, Err(ReadError::Unsound(_))), "caches may hold the damage");
            refused += 1;
            store = open(&disk);
        }
    }
    assert!(answered > 100 && refused > 100, "{answered} answered, {refused} refused");
}

#[test]
fn no_bad_page_reaches_a_new_file() {
    let (mut history, disk) = saved();
    let (image, mut sample) = (disk.snapshot(), Sample::new(DENSE_DIMS));
    open(&disk).sample(200, &mut sample);
    let install = tidemark_vector::train(Generation(1), &sample, 16, 1, &|| false).unwrap();
    let move_half = Directive::Move { generation: Generation(1), below: 0x8000 };
    history.directives = vec![install.encode(), move_half.encode()];
    history.commit_to_all((0..DOCUMENTS).step_by(50).map(|document| put(document, 2)));
    history.expire();

    // Damage that is there before a merge is found by its first pass over the files. This comes and goes.
    let run = |page: Option<&(String, u64)>| {
        disk.restore(&image);
        let store = open(&disk);
        page.inspect(|(path, page)| rot(&disk, path, *page));
        unless_stopped(|| history.feed(&store));
        page.inspect(|(path, page)| rot(&disk, path, *page));
        let saved = Index::ALL.into_iter().try_for_each(|index| store.checkpoint(index).map(drop));
        saved.map(|()| disk.snapshot()).inspect_err(|_| assert!(disk.snapshot() == image)).ok()
    };
    let expected = run(None).unwrap();
    let outcomes: Vec<_> = pages(&disk_of(&image)).iter().map(|page| run(Some(page))).collect();
    assert!(outcomes.iter().flatten().all(|files| *files == expected));
    assert!(outcomes.iter().any(Option::is_none));
}

fn disk_of(image: &tidemark_env::disk::DiskImage) -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    disk.restore(image);
    disk
}

#[test]
fn a_real_file_that_is_overwritten_or_cut_short_is_refused_at_once() {
    let (history, saved) = saved();
    let damages: [fn(&std::fs::File); 2] = [
        |file| std::os::unix::fs::FileExt::write_all_at(file, b"rot", 5000).unwrap(),
        |file| file.set_len(10).unwrap(),
    ];
    for damage in damages {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        saved.snapshot().iter().for_each(|(path, bytes)| disk.replace(path, bytes).unwrap());
        let store = Store::open(disk, eager_config()).unwrap();
        let expected = Search::default().run(&store, history.view());

        // Writing what is there already is no damage.
        let path = folder.path().join("store/dense/0000000001.segment");
        let file = std::fs::OpenOptions::new().write(true).open(&path).unwrap();
        std::io::Write::write_all(&mut &file, &std::fs::read(&path).unwrap()).unwrap();
        assert_eq!(Search::default().run(&store, history.view()), expected);

        damage(&file);
        assert!(matches!(Search::default().try_run(&store, history.view()), Err(ReadError::Unsound(_))));
        assert!(store.export().is_err() && store.maintain(Index::Token, Tier::Disk).is_err());
    }
}

#[test]
fn scrubbing_finds_rot_under_each_cached_file() {
    let image = saved().1.snapshot();
    for (path, bytes) in &image {
        let disk = MemoryDisk::default();
        disk.restore(&image);
        let store = open(&disk);
        disk.rot_under_cache(path, bytes.len() / 2).unwrap();
        let found = (0..image.len()).find_map(|_| store.scrub().err());
        assert!(
            matches!(&found, Some(StoreError::Damaged { file, .. }) if file == path),
            "{path}: {found:?}"
        );
    }
}
