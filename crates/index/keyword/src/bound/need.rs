//! What a condition asks of a row's words, leaving aside where they stand.

use fixedbitset::Block;
use tidemark_text::{Condition, Pattern, Query, TermId};

/// A pattern's forms are compared in pairs, up to this many. A citation has five.
const MOST_COMPARED: usize = 16;

#[derive(Clone, PartialEq)]
pub(super) enum Need {
    /// One of these terms. With none, no row has it.
    Terms(Vec<TermId>),
    All(Vec<Need>),
    Any(Vec<Need>),
    Not(Box<Need>),
}

/// What to do with a row that only its positions can decide. A `NOT` turns one into the other.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Include,
    Exclude,
}

impl Need {
    /// Every row that matches the query has this, and no other if the query needs no positions.
    pub fn of(query: &Query) -> Self {
        let any_term = || Self::Terms((0..query.terms().len()).collect());
        query.condition().map_or_else(any_term, |condition| Self::meeting(condition, Doubt::Include))
    }

    fn meeting(condition: &Condition, doubt: Doubt) -> Self {
        match condition {
            Condition::Has(pattern) if doubt == Doubt::Exclude && pattern.needs_positions() => {
                Self::Terms(Vec::new())
            }
            Condition::Has(pattern) => Self::terms_of(pattern),
            Condition::All(parts) => Self::all(parts.iter().map(|part| Self::meeting(part, doubt))),
            Condition::Any(parts) => Self::any(parts.iter().map(|part| Self::meeting(part, doubt))),
            Condition::Not(inner) => {
                let opposite = if doubt == Doubt::Include { Doubt::Exclude } else { Doubt::Include };
                Self::Not(Box::new(Self::meeting(inner, opposite)))
            }
        }
    }

    fn terms_of(pattern: &Pattern) -> Self {
        let run = |terms: &Vec<TermId>| Self::all(terms.iter().map(|&term| Self::Terms(vec![term])));
        match pattern {
            Pattern::Phrase(terms) => run(terms),
            Pattern::Spelled(slots) => {
                let filled = slots.iter().filter(|slot| !slot.may_be_empty());
                Self::all(filled.map(|slot| match slot.spellings.iter().all(|terms| terms.len() > 1) {
                    true => Self::any_of_alike(slot.spellings.iter().map(run).collect()),
                    false => Self::any(slot.spellings.iter().map(run)),
                }))
            }
            Pattern::Either(parts) => Self::any_of_alike(parts.iter().map(Self::terms_of).collect()),
            Pattern::Chain(parts, _) => Self::all(parts.iter().map(Self::terms_of)),
        }
    }

    fn all(parts: impl Iterator<Item = Self>) -> Self {
        let mut all = Vec::new();
        for part in parts.flat_map(|part| if let Self::All(inner) = part { inner } else { vec![part] }) {
            if !all.contains(&part) {
                all.push(part);
            }
        }
        if all.len() == 1 { all.remove(0) } else { Self::All(all) }
    }

    /// As [`Self::any`], but what all the parts need is asked for once. The orders of one citation share their numbers.
    fn any_of_alike(parts: Vec<Self>) -> Self {
        let is_shared =
            |clause: &&Self| parts.iter().all(|part| part.clauses().iter().any(|own| own.implies(clause)));
        let shared = Vec::from_iter(parts.iter().take(1).flat_map(Self::clauses).filter(is_shared).cloned());
        let own =
            |part: &Self| Vec::from_iter(part.clauses().iter().filter(|it| !shared.contains(it)).cloned());
        let mut own = Vec::from_iter(parts.iter().map(own));
        // A row that has what a longer part needs has that of a shorter one within it.
        own.sort_by_key(Vec::len);
        for place in (1..own.len().min(MOST_COMPARED)).rev() {
            if own[..place].iter().any(|shorter| shorter.iter().all(|clause| own[place].contains(clause))) {
                own.remove(place);
            }
        }
        let rest = own.iter().all(|clauses| !clauses.is_empty());
        let rest = rest.then(|| Self::any(own.into_iter().map(|clauses| Self::all(clauses.into_iter()))));
        Self::all(shared.into_iter().chain(rest))
    }

    /// Whether every row that has this plainly has the other.
    fn implies(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Terms(own), Self::Terms(others)) => own.iter().all(|term| others.contains(term)),
            (_, Self::Any(parts)) if parts.iter().any(|part| self.implies(part)) => true,
            _ => self == other,
        }
    }

    fn any(parts: impl Iterator<Item = Self>) -> Self {
        let (mut terms, mut any) = (Vec::new(), Vec::new());
        for part in parts.flat_map(|part| if let Self::Any(inner) = part { inner } else { vec![part] }) {
            match part {
                Self::Terms(own) => terms.extend(own),
                _ => any.push(part),
            }
        }
        terms.sort_unstable();
        terms.dedup();
        if !terms.is_empty() || any.is_empty() {
            any.insert(0, Self::Terms(terms));
        }
        if any.len() == 1 { any.remove(0) } else { Self::Any(any) }
    }

    /// No more rows than this have it, given the postings of each term.
    pub fn at_most(&self, postings: &impl Fn(TermId) -> usize) -> usize {
        match self {
            Self::Terms(terms) => terms.iter().map(|&term| postings(term)).sum(),
            Self::All(parts) => parts.iter().map(|part| part.at_most(postings)).min().unwrap_or(usize::MAX),
            Self::Any(parts) => parts.iter().fold(0, |sum, part| part.at_most(postings).saturating_add(sum)),
            Self::Not(_) => usize::MAX,
        }
    }

    /// The sum of a figure over its terms.
    pub fn sum(&self, figure: &impl Fn(TermId) -> usize) -> usize {
        match self {
            Self::Terms(terms) => terms.iter().map(|&term| figure(term)).sum(),
            Self::All(parts) | Self::Any(parts) => parts.iter().map(|part| part.sum(figure)).sum(),
            Self::Not(inner) => inner.sum(figure),
        }
    }

    /// The share of rows that would have it, if terms fell on rows at random so many times a row.
    pub fn share(&self, density: &impl Fn(TermId) -> f32) -> f32 {
        match self {
            Self::Terms(terms) => {
                let density: f32 = terms.iter().map(|&term| density(term)).sum();
                density / (1.0 + density)
            }
            Self::All(parts) => parts.iter().map(|part| part.share(density)).product(),
            Self::Any(parts) => 1.0 - parts.iter().map(|part| 1.0 - part.share(density)).product::<f32>(),
            Self::Not(inner) => 1.0 - inner.share(density),
        }
    }

    /// Clears the bits of the rows that lack it. `present` has each term's bits.
    pub fn keep(&self, present: &[Vec<Block>], rows: &mut [Block]) {
        let mut any = vec![0; rows.len()];
        let mut add = |more: &[Block]| any.iter_mut().zip(more).for_each(|(any, more)| *any |= more);
        let kept = |need: &Self| {
            let mut own = rows.to_vec();
            need.keep(present, &mut own);
            own
        };
        match self {
            Self::All(parts) => return parts.iter().for_each(|part| part.keep(present, rows)),
            Self::Terms(terms) => terms.iter().for_each(|&term| add(&present[term])),
            Self::Any(parts) => parts.iter().for_each(|part| add(&kept(part))),
            Self::Not(inner) => add(&Vec::from_iter(kept(inner).into_iter().map(|word| !word))),
        }
        rows.iter_mut().zip(any).for_each(|(own, any)| *own &= any);
    }

    /// One or more, of which a row must have all.
    pub fn clauses(&self) -> &[Self] {
        match self {
            Self::All(parts) if !parts.is_empty() => parts,
            _ => std::slice::from_ref(self),
        }
    }

    /// Orders the parts of each `All`, so that the later ones are asked about few rows.
    pub fn put_rarest_first(&mut self, postings: &impl Fn(TermId) -> usize) {
        match self {
            Self::Terms(_) => {}
            Self::All(parts) => {
                parts.iter_mut().for_each(|part| part.put_rarest_first(postings));
                parts.sort_by_cached_key(|part| part.at_most(postings));
            }
            Self::Any(parts) => parts.iter_mut().for_each(|part| part.put_rarest_first(postings)),
            Self::Not(inner) => inner.put_rarest_first(postings),
        }
    }
}
