//! From the entries of the table of cells to their rows.

use std::{cell::Cell, sync::Arc};

use arc_swap::Guard;
use tidemark_core::Commit;
use tidemark_vector::{CardQuery, RowId, RowLocator, Vectors};

use super::cards::Deck;
use crate::{
    segment,
    table::Ordinal,
    view::{Reader, SealedEntries},
};

pub(super) struct Locator<'a> {
    reader: &'a Reader<'a>,
    /// A card rules out most rows with one cache miss, where finding and scoring the row takes three.
    cards: Option<(Guard<Arc<Deck>>, CardQuery)>,
    sealed: Option<SealedEntries>,
    /// How many rows it has been asked to find.
    pub located: Cell<usize>,
}

impl<'a> Locator<'a> {
    pub fn new(reader: &'a Reader<'a>, query: &Vectors) -> Self {
        let deck = reader.store.cards.at(reader.view.at.dense);
        Self {
            reader,
            located: Cell::new(0),
            sealed: SealedEntries::of(reader),
            cards: deck.map(|deck| (deck, CardQuery::new(query))),
        }
    }
}

impl RowLocator for Locator<'_> {
    fn has_bounds(&self) -> bool {
        self.cards.is_some()
    }

    fn bounds(&self, documents: &[u32], all: &mut Vec<f32>) {
        let Some((deck, query)) = &self.cards else { return };
        let slots = Vec::from_iter(documents.iter().map(|&document| deck.slot(Ordinal(document))));
        query.bounds(&slots, self.reader.view.at.dense.0, all);
    }

    fn knows_sealed(&self) -> bool {
        self.sealed.is_some()
    }

    fn is_sealed(&self, id: RowId) -> bool {
        self.sealed.as_ref().is_some_and(|sealed| sealed.contains(id))
    }

    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32)) {
        self.located.update(|count| count + ids.len());
        let versions = Vec::from_iter(ids.iter().map(|id| (Ordinal(id.document), Commit(id.born))));
        let locations = segment::locate_all(&self.reader.dense.snapshot.segments, &versions);
        for (place, found) in locations.into_iter().enumerate() {
            found.inspect(|found| rows(place, found.segment as u32, found.row));
        }
    }
}
