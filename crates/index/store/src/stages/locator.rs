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

    /// The places of the rows that may score this much.
    fn hopeful(&self, ids: &[RowId], gate: f32) -> Vec<usize> {
        let Some((deck, query)) = self.cards.as_ref().filter(|_| gate > f32::NEG_INFINITY) else {
            return Vec::from_iter(0..ids.len());
        };
        let mut hopeful = vec![0; ids.len()];
        let mut count = 0;
        let mut cards = [Card::default(); Card::BATCH];
        let mut is_too_new = [false; Card::BATCH];
        let mut bounds = [0.0; Card::BATCH];
        for first in (0..ids.len()).step_by(Card::BATCH) {
            if first % ASKED_CARDS == 0 {
                deck.prefetch_all(ids[first..].iter().take(ASKED_CARDS).map(|id| Ordinal(id.document)));
            }
            let places = first..ids.len().min(first + Card::BATCH);
            for ((place, card), is_too_new) in places.clone().zip(&mut cards).zip(&mut is_too_new) {
                let from;
                (*card, from) = deck.read(Ordinal(ids[place].document));
                *is_too_new = from > self.reader.view.at.dense;
            }
            query.bounds(&cards[..places.len()], &mut bounds);
            for ((place, bound), is_too_new) in places.zip(bounds).zip(is_too_new) {
                hopeful[count] = place;
                count += usize::from((bound >= gate) | is_too_new);
            }
        }
        hopeful.truncate(count);
        hopeful
    }
}

impl RowLocator for Locator<'_> {
    fn locate(&self, ids: &[RowId], gate: f32, rows: &mut dyn FnMut(usize, u32, u32)) {
        let places = self.hopeful(ids, gate);
        let versions = Vec::from_iter(
            places.iter().map(|&place| (Ordinal(ids[place].document), Commit(ids[place].born))),
        );
        let locations = segment::locate_all(&self.reader.dense.snapshot.segments, &versions);
        for (place, found) in places.into_iter().zip(locations) {
            found.inspect(|found| rows(place, found.segment as u32, found.row));
        }
    }
}
