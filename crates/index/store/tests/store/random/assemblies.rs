//! A store whose parts come from replicas that merge and cool at different moments agrees with the model too.

use tidemark_env::Disk;
use tidemark_store::{Assembly, Manifests, Part};

use super::*;
use crate::queries::read;

/// A disk with each part from the store at its place in `sources`, if they fit.
fn assemble(stores: &[&Store], sources: [usize; 4]) -> Option<MemoryDisk> {
    let (disk, mut exports) = (MemoryDisk::new(0), Vec::new());
    let source = |part| sources[Part::all().position(|it| it == part).unwrap()];
    for (place, store) in stores.iter().enumerate() {
        let (manifests, files): (BTreeMap<_, _>, _) =
            store.export().unwrap().into_iter().partition(|(path, _)| Manifests::is_one(path));
        for (path, bytes) in files.iter().filter(|(path, _)| source(Part::of(path).unwrap()) == place) {
            Store::install(&disk, path, 0, bytes, true).unwrap();
        }
        exports.push(Arc::new(Manifests(manifests)));
    }
    let assembly = Assembly {
        indexes: PerIndex::from_fn(|index| exports[source(Part::Index(index))].clone()),
        tombstones: exports[source(Part::Tombstones)].clone(),
    };
    let finished = assembly.finish(&(Arc::new(disk.clone()) as Arc<dyn Disk>));
    assert_eq!(finished.is_ok(), assembly.fits().unwrap(), "{finished:?}");
    disk.crash();
    finished.ok().map(|()| disk)
}

impl World {
    /// Takes some parts from `peer` and the rest from its own store, and goes on with the result. Returns whether they fitted.
    fn go_on_with_parts_of(&mut self, peer: &Store) -> bool {
        self.disk.set_capacity(1 << 40);
        for store in [&self.store, peer] {
            self.history.feed(store);
            for index in Index::ALL {
                if self.random.random_bool(0.9) {
                    store.checkpoint(index).unwrap();
                }
            }
        }
        let mixes = Vec::from_iter((1..15).map(|bits: usize| [0, 1, 2, 3].map(|part| bits >> part & 1)));
        let mut mixes = mixes.choose_multiple(&mut self.random, 4);
        let Some(disk) = mixes.find_map(|sources| assemble(&[&self.store, peer], *sources)) else {
            return false;
        };
        self.store = Store::open(Arc::new(disk.clone()), self.config).unwrap();
        self.disk = disk;
        (0..3).for_each(|_| self.check());
        true
    }
}

#[test]
fn stores_of_several_replicas_parts_agree_with_the_model() {
    let seeds = std::env::var("STORE_SEEDS").map_or(9, |seeds| seeds.parse().unwrap());
    let (mut fitted, mut with_stacks) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let others = [Extras::Doubts, Extras::Upgraded, Extras::Restores];
        let extras = if seed % 3 == 0 { others[seed as usize / 3 % 3] } else { Extras::Turnover };
        let mut world = World::new(seed, extras);
        // It keeps dead rows for long, and cools often or seldom.
        let lazy = StoreConfig {
            max_garbage_percent: 90,
            min_cooled_tombstones: [1, 100][seed as usize % 2],
            ..world.config
        };
        let peer = Store::open(Arc::new(MemoryDisk::new(seed)), lazy).unwrap();
        for _ in 0..12 {
            (0..80).for_each(|_| world.step());
            for store in [&peer, &world.store] {
                world.disk.set_capacity(1 << 40);
                world.history.feed(store);
                if world.random.random() {
                    compact(store);
                }
            }
            if world.go_on_with_parts_of(&peer) {
                fitted += 1;
                with_stacks += u64::from(world.store.cold_layout().stacked_documents > 0);
            }
        }
    }
    assert!(fitted > 6 * seeds && with_stacks > seeds, "{fitted} fitted, {with_stacks} of them with stacks");
}

/// Two stores of 40 documents, of which 30 are deleted. Only the first has merged them away, and stacked their tombstones.
fn eager_and_lazy() -> (History, Store, Store) {
    let mut history = History::new();
    let (eager, lazy) = (open(&MemoryDisk::new(0)), open(&MemoryDisk::new(1)));
    history.commit_to_all([]);
    history.commit_to_all((0..40).map(|document| put(document, 1)));
    history.commit_to_all((0..30).map(|document| Op::Delete(document, 1)));
    for round in 0..6 {
        for store in [&eager, &lazy] {
            history.feed(store);
            Index::ALL.into_iter().for_each(|index| _ = lazy.checkpoint(index).unwrap());
        }
        compact(&eager);
        if round < 5 {
            history.expire();
        }
    }
    assert_eq!(eager.cold_layout().stacked_documents, 30);
    (history, eager, lazy)
}

#[test]
fn a_deleted_row_stays_dead_beside_a_cold_store_that_has_stacked_its_tombstone() {
    let (history, eager, lazy) = eager_and_lazy();
    let store = open(&assemble(&[&eager, &lazy], [1, 1, 0, 0]).unwrap());
    let view = View { at: history.newest(), seals: history.newest() };
    for index in Index::ALL {
        assert_eq!(read(&store, view, index, 0..40), read(&lazy, view, index, 0..40));
    }
}

#[test]
fn an_index_does_not_fit_a_cold_store_that_lacks_what_it_has_dropped() {
    let (_, eager, lazy) = eager_and_lazy();
    assert!(assemble(&[&eager, &lazy], [0, 1, 1, 1]).is_none());
}

#[test]
fn replicas_of_two_histories_do_not_fit() {
    let stores = [1, 2].map(|commits| {
        let (mut history, store) = (History::new(), open(&MemoryDisk::new(0)));
        history.now = history.now.plus_millis(commits);
        (0..commits).for_each(|_| history.commit_to_all([put(commits as u32, 1)]));
        history.feed(&store);
        compact(&store);
        store
    });
    assert!(assemble(&stores.each_ref(), [0, 1, 0, 0]).is_none());
}
