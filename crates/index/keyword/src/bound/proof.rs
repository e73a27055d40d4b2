//! Quick ways to tell that a row does match, which spare most matches the exact test.

use tidemark_text::{Condition, Mark, Pattern, TermId};

use super::{
    batch::{Batch, Mask, slots},
    part::Part,
};

/// The most places where a run is tried in one row.
const MOST_TRIED: usize = 64;

/// A proof holds only for rows that have passed the sieve and have no broken word or sentence.
pub(super) enum Proof {
    None,
    /// The condition is a single link of the sieve.
    Sifted,
    /// These words stand side by side, and those at the places in `pages` are no page marks.
    Run {
        terms: Vec<TermId>,
        pages: Vec<usize>,
    },
}

impl Proof {
    pub fn of(condition: &Condition) -> Self {
        match condition {
            Condition::Has(Pattern::Chain(sides, _))
                if sides.len() == 2 && !sides.iter().any(Pattern::needs_positions) =>
            {
                Self::Sifted
            }
            Condition::Has(Pattern::Phrase(terms)) => Self::Run { terms: terms.clone(), pages: Vec::new() },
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
        let (terms, pages) = match self {
            Self::None => return 0,
            Self::Sifted => return rows,
            Self::Run { terms, pages } => (terms, pages),
        };
        let aside = batch.column_of(Mark::Aside);
        batch.load(parts, &Vec::from_iter(terms.iter().copied().chain(pages.first().map(|_| aside))), rows);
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
