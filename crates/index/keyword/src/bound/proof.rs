//! A quick way to tell that a row has a citation, which spares most matches the exact test.

use tidemark_text::{Condition, Mark, Pattern, TermId};

use super::{
    batch::{Batch, Mask, slots},
    part::Part,
};

/// The most places where a run is tried in one row.
const MOST_TRIED: usize = 64;

pub(super) enum Proof {
    None,
    /// These words stand side by side, and those at the places in `pages` are no page marks.
    Run {
        terms: Vec<TermId>,
        pages: Vec<usize>,
    },
}

impl Proof {
    pub fn of(condition: &Condition) -> Self {
        match condition {
            Condition::Any(parts) if let Some(first) = parts.first() => Self::of(first),
            Condition::Has(Pattern::Spelled(slots)) if slots.iter().all(|slot| slot.not_before.is_none()) => {
                let (mut terms, mut pages) = (Vec::new(), Vec::new());
                for (place, slot) in slots.iter().enumerate() {
                    if place == 0 || !slot.spellings.iter().any(Vec::is_empty) {
                        let Some(spelling) = slot.spellings.first().filter(|terms| !terms.is_empty()) else {
                            return Self::None;
                        };
                        pages.extend((terms.len()..terms.len() + spelling.len()).filter(|_| slot.is_page));
                        terms.extend(spelling);
                    }
                }
                Self::Run { terms, pages }
            }
            _ => Self::None,
        }
    }

    /// Those of the batch's `rows` that it proves to match.
    pub fn among(&self, batch: &mut Batch, parts: &[Part<'_>], rows: Mask) -> Mask {
        let Self::Run { terms, pages } = self else { return 0 };
        let [aside, rejoined, resumed] =
            [Mark::Aside, Mark::Rejoined, Mark::Resumed].map(|mark| batch.column_of(mark));
        let columns = Vec::from_iter(terms.iter().copied().chain([aside, rejoined, resumed]));
        batch.load_sorted(parts, &columns, rows);
        // A broken word's whole stands between its halves, and is beside neither.
        let rows = rows & !batch.having(rejoined, rows) & !batch.having(resumed, rows);
        let is_run = |slot| {
            let has = |column, position| batch.positions(column, slot).binary_search(&position).is_ok();
            // A long text that is mostly one word is left to the exact test, which can be stopped.
            batch.positions(terms[0], slot).iter().take(MOST_TRIED).any(|&first| {
                (first..).zip(terms).skip(1).all(|(position, &term)| has(term, position))
                    && !pages.iter().any(|&page| has(aside, first + page as u32))
            })
        };
        slots(rows).fold(0, |proven, slot| proven | Mask::from(is_run(slot)) << slot)
    }
}
