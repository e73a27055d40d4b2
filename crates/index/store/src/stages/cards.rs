//! A [`Card`] for each document, in one cache line at its ordinal.
//!
//! Through the segments, the way from a keyword row to its dense row's score takes seven cache misses. A card takes one.
//! No merge touches it, since it names no row.
//!
//! A card is replaced in place, and says from which dense commit on it is right. A search at an earlier commit reads
//! the row instead. So does one that reads a card while it is replaced: searches use the cards only at commits that
//! those have reached, and the writer raises a card's commit past all of these before it changes anything else.

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use tidemark_core::Commit;
use tidemark_segment::{prefetch, verify_reads};
use tidemark_vector::{Card, CardSlot, DenseSegment};

use crate::{Store, segment::Segment, table::Ordinal};

/// 8 MiB, so that a chunk has its huge pages to itself.
const CHUNK_CARDS: usize = 1 << 17;
/// The first cards have a chunk of their own, so that a small store stays small.
const FIRST_CARDS: usize = 1 << 11;
/// A card's line is asked for this many rows before it is written.
const AHEAD: u32 = 16;

#[derive(Default)]
pub struct Cards {
    deck: ArcSwap<Deck>,
    /// Held by the one thread that writes.
    writing: Mutex<()>,
}

/// The cards of every dense row that was born by a commit.
#[derive(Clone, Default)]
pub(super) struct Deck {
    through: Commit,
    /// From its commit on, a slot's document has either a dense row with its card, or none.
    chunks: Vec<Arc<[CardSlot]>>,
    /// That of any document past the chunks.
    blank: Arc<CardSlot>,
}

impl Cards {
    /// Nothing, until they have reached this dense commit. They never do if the vectors are too wide.
    pub(super) fn at(&self, commit: Commit) -> Option<Guard<Arc<Deck>>> {
        Some(self.deck.load()).filter(|deck| Commit::ZERO < deck.through && commit <= deck.through)
    }
}

impl Deck {
    /// An ordinal's chunk, and its place there.
    #[inline(always)]
    fn place(ordinal: Ordinal) -> (usize, usize) {
        match (ordinal.0 as usize).checked_sub(FIRST_CARDS) {
            Some(rest) => (1 + rest / CHUNK_CARDS, rest % CHUNK_CARDS),
            None => (0, ordinal.0 as usize),
        }
    }

    /// A document that has no dense row may have any card.
    #[inline(always)]
    pub fn slot(&self, ordinal: Ordinal) -> &CardSlot {
        let (chunk, place) = Self::place(ordinal);
        self.chunks.get(chunk).and_then(|chunk| chunk.get(place)).unwrap_or(&self.blank)
    }

    fn slot_to_write(&mut self, ordinal: Ordinal) -> &CardSlot {
        let (chunk, place) = Self::place(ordinal);
        while self.chunks.len() <= chunk {
            let cards = if self.chunks.is_empty() { FIRST_CARDS } else { CHUNK_CARDS };
            self.chunks.push((0..cards).map(|_| CardSlot::default()).collect());
        }
        &self.chunks[chunk][place]
    }

    /// Takes in a segment's rows that were born after `through`. A document's rows may come in any order.
    fn add(&mut self, segment: &Segment<DenseSegment>, applied: Commit) {
        for row in 0..segment.rows() {
            if row + AHEAD < segment.rows() && segment.born(row + AHEAD) > self.through {
                prefetch(self.slot(segment.ordinal(row + AHEAD)));
            }
            if segment.born(row) <= self.through {
                continue;
            }
            let slot = self.slot_to_write(segment.ordinal(row));
            let (known, from) = slot.read();
            if segment.died(row) <= applied {
                slot.write(known, from.max(segment.died(row).0));
                continue;
            }
            // A row that only moves to another cell keeps its card, which so goes on serving earlier commits.
            let card = segment.format.card(row);
            if card != known {
                slot.write(card, from.max(segment.born(row).0));
            }
        }
    }
}

impl Store {
    /// Brings the cards up to the newest dense commit. After the store opens, that reads every row's coarse plane.
    pub(crate) fn catch_up_cards(&self) {
        if !Card::suits(self.config.shape.dense_dims) {
            return;
        }
        let _writing = self.cards.writing.lock();
        let snapshot = self.dense.snapshot();
        let mut deck = Deck::clone(&self.cards.deck.load());
        let first_new = snapshot.segments.partition_point(|segment| segment.span().last <= deck.through);
        snapshot.segments[first_new..].iter().for_each(|segment| deck.add(segment, snapshot.applied.commit));
        verify_reads();
        self.cards.deck.store(Arc::new(Deck { through: snapshot.applied.commit, ..deck }));
    }
}
