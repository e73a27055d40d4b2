//! What the table asks of the store about its entries.

use std::cell::Cell;

use rand::{SeedableRng, rngs::StdRng};
use tidemark_vector::{RowId, RowLocator, TableView};

use crate::{
    Topics,
    partition::{Partition, Search},
    table::{tags, train_cells},
};

/// It knows of a sealed crowd somewhere, and counts the calls for rows and about seals.
struct Counting<'a> {
    partition: &'a Partition,
    located: Cell<usize>,
    asked: Cell<usize>,
}

impl RowLocator for Counting<'_> {
    fn knows_sealed(&self) -> bool {
        true
    }

    fn is_sealed(&self, _: RowId) -> bool {
        self.asked.update(|count| count + 1);
        false
    }

    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32)) {
        self.located.update(|count| count + ids.len());
        self.partition.locate(ids, rows);
    }
}

#[test]
fn a_sealed_crowd_elsewhere_has_a_search_ask_only_about_the_rows_that_it_would_find() {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = Topics::new(random, 64, 40);
    let mut partition = Partition::new(64);
    partition.add(&topics.vectors(random, 24_000, 1.0), true);
    train_cells(&mut partition, 64);
    let writer = partition.table(tags);
    let locator = Counting { partition: &partition, located: Cell::new(0), asked: Cell::new(0) };
    for query in topics.queries(random, 10) {
        let table = TableView { table: writer.table(), step: u64::MAX, filter: None, locator: &locator };
        assert_eq!(
            partition.search_by(Search::new(&query), Some(table)),
            partition.search(Search::new(&query))
        );
    }
    let (asked, located) = (locator.asked.get(), locator.located.get());
    assert!(asked * 2 < located * 3, "{asked} for {located}");
}
