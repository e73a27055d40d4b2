//! From the entries of the table of cells to their rows.

use std::sync::Arc;

use arc_swap::Guard;
use tidemark_core::Commit;
use tidemark_vector::{Card, CardQuery, RowId, RowLocator, Vectors};

use super::cards::Deck;
use crate::{segment, table::Ordinal, view::Reader};

/// Cards are asked for this many at a time.
const ASKED_CARDS: usize = 8 * Card::BATCH;

pub(super) struct Locator<'a> {
    reader: &'a Reader<'a>,
    /// A card rules out most rows with one cache miss, where finding and scoring the row takes three.
    cards: Option<(Guard<Arc<Deck>>, CardQuery)>,
}

impl<'a> Locator<'a> {
    pub fn new(reader: &'a Reader<'a>, query: &Vectors) -> Self {
        let deck = reader.store.cards.at(reader.view.at.dense);
        Self { reader, cards: deck.map(|deck| (deck, CardQuery::new(query))) }
    }
}

impl RowLocator for Locator<'_> {
    fn bounds(&self, ids: &[RowId], all: &mut Vec<f32>) {
        let Some((deck, query)) = &self.cards else { return };
        let mut cards = [Card::default(); Card::BATCH];
        let mut is_too_new = [false; Card::BATCH];
        let mut bounds = [0.0; Card::BATCH];
        for ids in ids.chunks(ASKED_CARDS) {
            deck.prefetch_all(ids.iter().map(|id| Ordinal(id.document)));
            for ids in ids.chunks(Card::BATCH) {
                for ((id, card), is_too_new) in ids.iter().zip(&mut cards).zip(&mut is_too_new) {
                    let from;
                    (*card, from) = deck.read(Ordinal(id.document));
                    *is_too_new = from > self.reader.view.at.dense;
                }
                query.bounds(&cards[..ids.len()], &mut bounds);
                let own = bounds.iter().zip(is_too_new).take(ids.len());
                all.extend(own.map(|(&bound, is_too_new)| if is_too_new { f32::INFINITY } else { bound }));
            }
        }
    }

    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32)) {
        let versions = Vec::from_iter(ids.iter().map(|id| (Ordinal(id.document), Commit(id.born))));
        let locations = segment::locate_all(&self.reader.dense.snapshot.segments, &versions);
        for (place, found) in locations.into_iter().enumerate() {
            found.inspect(|found| rows(place, found.segment as u32, found.row));
        }
    }
}
