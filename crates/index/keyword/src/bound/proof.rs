//! A quick way to tell that a row has a citation or a number, which spares most matches the exact test.

use tidemark_text::{Mark, Pattern, Slot, TermId};

use super::{
    batch::{Batch, Mask, slots},
    part::Part,
};

/// The most places where a run is tried in one row.
const MOST_TRIED: usize = 64;

pub(super) enum Proof {
    None,
    /// These words stand side by side, and their marks are as the checks say.
    Run {
        terms: Vec<TermId>,
        checks: Vec<Check>,
    },
}

/// The word at `place` in the run, or just after it, has the mark or lacks it.
pub(super) struct Check {
    place: usize,
    mark: Mark,
    is_needed: bool,
}

impl Proof {
    pub fn of(pattern: &Pattern) -> Self {
        match pattern {
            Pattern::Either(parts) if let Some(first) = parts.first() => Self::of(first),
            Pattern::Spelled(slots) => Self::of_slots(slots).unwrap_or(Self::None),
            _ => Self::None,
        }
    }

    fn of_slots(slots: &[Slot]) -> Option<Self> {
        let (mut terms, mut checks) = (Vec::new(), Vec::new());
        let lacking = |place, mark| Check { place, mark, is_needed: false };
        for (place, slot) in slots.iter().enumerate() {
            if place == 0 || !slot.spellings.iter().any(Vec::is_empty) {
                let spelling =
                    slot.spellings.first().filter(|it| !it.is_empty() && slot.leaps_to.is_none())?;
                let places = terms.len()..terms.len() + spelling.len();
                checks
                    .extend(places.clone().filter(|_| slot.is_page).map(|place| lacking(place, Mark::Aside)));
                for (place, demand) in places.zip(&slot.demands) {
                    checks.extend(demand.iter().map(|(mark, is_needed)| Check { place, mark, is_needed }));
                }
                terms.extend(spelling);
            }
            checks.extend(slot.not_before.map(|mark| lacking(terms.len(), mark)));
        }
        Some(Self::Run { terms, checks })
    }

    /// Those of the batch's `rows` that it proves to match.
    pub fn among(&self, batch: &mut Batch, parts: &[Part<'_>], rows: Mask) -> Mask {
        let Self::Run { terms, checks } = self else { return 0 };
        let [rejoined, resumed] = [Mark::Rejoined, Mark::Resumed].map(|mark| batch.column_of(mark));
        let checked = checks.iter().map(|check| batch.column_of(check.mark));
        let columns = Vec::from_iter(terms.iter().copied().chain([rejoined, resumed]).chain(checked));
        batch.load_sorted(parts, &columns, rows);
        // A broken word's whole stands between its halves, and is beside neither.
        let rows = rows & !batch.having(rejoined, rows) & !batch.having(resumed, rows);
        let is_run = |slot| {
            let has = |column, position| batch.positions(column, slot).binary_search(&position).is_ok();
            // A long text that is mostly one word is left to the exact test, which can be stopped.
            batch.positions(terms[0], slot).iter().take(MOST_TRIED).any(|&first| {
                (first..).zip(terms).skip(1).all(|(position, &term)| has(term, position))
                    && checks
                        .iter()
                        .all(|it| has(batch.column_of(it.mark), first + it.place as u32) == it.is_needed)
            })
        };
        slots(rows).fold(0, |proven, slot| proven | Mask::from(is_run(slot)) << slot)
    }
}
