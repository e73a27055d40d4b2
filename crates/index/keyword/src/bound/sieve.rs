//! A quick test on positions that every matching row passes, and few others.
//!
//! A phrase or a chain of connectors is cut into *links*, each of which asks that some word of one side be within
//! reach of some word of the other. Links are tried one at a time on a whole batch, the least likely first, so a
//! row that fails has had the positions of only two sides read.

use tidemark_segment::Stopped;
use tidemark_text::{Condition, Connector, MAX_PHRASE_STEP, Mark, Pattern, Reach, Slot, TermId, Unit};

use super::{
    batch::{Batch, Mask, slots},
    part::Part,
};
use crate::Stop;

/// A phrase's word is linked to this many after it, so that its rarer words can be tried first.
const LINKED_WORDS: usize = 3;
/// A longer phrase has rare neighbours enough, and links only those.
const MOST_WIDELY_LINKED: usize = 64;
/// The most positions from one word of a phrase to the next: to the end of its second half if it is broken, and on.
const MOST_STEP: u32 = 2 * MAX_PHRASE_STEP + 2;
/// A link that passes over more positions than this is followed by a look at the clock.
const LONG_PASS: usize = 1 << 14;

pub(super) enum Sieve {
    Link(Link),
    /// The row has this mark somewhere.
    Marked(Mark),
    All(Vec<Sieve>),
    Any(Vec<Sieve>),
}

#[derive(PartialEq)]
pub(super) struct Link {
    left: Vec<TermId>,
    right: Vec<TermId>,
    connector: Connector,
    /// For a phrase: whatever stands between them, words that are more positions apart are out of reach.
    max_gap: u32,
}

impl Link {
    /// In a phrase, with at most `between` words between them.
    fn following(left: Vec<TermId>, right: Vec<TermId>, between: usize) -> Sieve {
        let words = between as u32 + 1;
        let connector = Connector { reach: Reach::Words(words), ordered: true };
        Sieve::Link(Self { left, right, connector, max_gap: words * MOST_STEP })
    }
}

/// Each place in a phrase with each that it is linked to.
fn pairs(length: usize) -> impl Iterator<Item = (usize, usize)> {
    let linked = if length <= MOST_WIDELY_LINKED { LINKED_WORDS } else { 1 };
    (0..length).flat_map(move |left| (left + 1..length).take(linked).map(move |right| (left, right)))
}

/// Adds every term that a pattern names.
pub(super) fn add_terms(pattern: &Pattern, terms: &mut Vec<TermId>) {
    match pattern {
        Pattern::Phrase(own) => terms.extend(own),
        Pattern::Spelled(slots) => terms.extend(slots.iter().flat_map(|slot| &slot.spellings).flatten()),
        Pattern::Either(parts) | Pattern::Chain(parts, _) => {
            parts.iter().for_each(|part| add_terms(part, terms))
        }
    }
}

fn distinct(mut terms: Vec<TermId>) -> Vec<TermId> {
    terms.sort_unstable();
    terms.dedup();
    terms
}

impl Sieve {
    pub fn of(condition: &Condition) -> Self {
        match condition {
            Condition::Has(pattern) => Self::of_pattern(pattern),
            Condition::All(parts) => Self::all(parts.iter().map(Self::of)),
            Condition::Any(parts) => Self::Any(parts.iter().map(Self::of).collect()),
            Condition::Not(_) => Self::All(Vec::new()),
        }
    }

    fn of_pattern(pattern: &Pattern) -> Self {
        match pattern {
            Pattern::Phrase(terms) => Self::all(pairs(terms.len()).map(|(left, right)| {
                Link::following(vec![terms[left]], vec![terms[right]], right - left - 1)
            })),
            Pattern::Spelled(slots) => {
                let ends = |slot: &Slot, end: fn(&[TermId]) -> Option<&TermId>| {
                    distinct(slot.spellings.iter().filter_map(|terms| end(terms)).copied().collect())
                };
                // Where a citation's numbers are close, the reporter nearly always stands between them, in whichever spelling.
                let is_fixed =
                    |&place: &usize| slots[place].spellings.len() == 1 && !slots[place].may_be_empty();
                let fixed = Vec::from_iter((0..slots.len()).filter(is_fixed));
                let pairs = if fixed.len() > 1 && slots.iter().any(|slot| slot.is_page) {
                    Vec::from_iter(fixed.windows(2).map(|pair| (pair[0], pair[1])))
                } else {
                    Vec::from_iter(pairs(slots.len()))
                };
                Self::all(pairs.into_iter().filter_map(|(left, right)| {
                    let (between, left, right) = (&slots[left + 1..right], &slots[left], &slots[right]);
                    let longest = |slot: &Slot| slot.spellings.iter().map(Vec::len).max().unwrap_or(0);
                    // A list between them may hold any number of words.
                    let lists =
                        between.iter().filter_map(|slot| slot.list).map(|list| Self::Marked(list.marks()[0]));
                    (!left.may_be_empty() && !right.may_be_empty()).then(|| {
                        let between = between.iter().map(longest).sum();
                        let link =
                            Link::following(ends(left, <[_]>::last), ends(right, <[_]>::first), between);
                        let mut any = Vec::from_iter([link].into_iter().chain(lists));
                        if any.len() == 1 { any.remove(0) } else { Self::Any(any) }
                    })
                }))
            }
            Pattern::Either(parts) => Self::Any(parts.iter().map(Self::of_pattern).collect()),
            Pattern::Chain(sides, connectors) => {
                let terms = |side| {
                    let mut terms = Vec::new();
                    add_terms(side, &mut terms);
                    distinct(terms)
                };
                let links = sides.windows(2).zip(connectors).map(|(pair, &connector)| {
                    Self::Link(Link {
                        left: terms(&pair[0]),
                        right: terms(&pair[1]),
                        connector,
                        max_gap: u32::MAX,
                    })
                });
                Self::all(links.chain(sides.iter().map(Self::of_pattern)))
            }
        }
    }

    fn all(parts: impl Iterator<Item = Self>) -> Self {
        let mut all: Vec<Self> = Vec::new();
        for part in parts.flat_map(|part| if let Self::All(inner) = part { inner } else { vec![part] }) {
            let repeats = |other: &Self| matches!((other, &part), (Self::Link(a), Self::Link(b)) if a == b);
            if !part.passes_all() && !all.iter().any(repeats) {
                all.push(part);
            }
        }
        Self::All(all)
    }

    pub fn passes_all(&self) -> bool {
        match self {
            Self::Link(_) | Self::Marked(_) => false,
            Self::All(parts) => parts.iter().all(Self::passes_all),
            Self::Any(parts) => parts.iter().any(Self::passes_all),
        }
    }

    /// Puts the links of phrases first and then those with the shortest reach, and of those the ones between the rarest words.
    pub fn put_strictest_first(&mut self, postings: &impl Fn(TermId) -> usize) {
        let (Self::All(parts) | Self::Any(parts)) = self else { return };
        parts.iter_mut().for_each(|part| part.put_strictest_first(postings));
        parts.sort_by_cached_key(|part| {
            let first = match part {
                Self::Any(any) if any.iter().skip(1).all(|other| matches!(other, Self::Marked(_))) => {
                    any.first()
                }
                _ => Some(part),
            };
            let Some(Self::Link(Link { left, right, connector, max_gap })) = first else {
                return (u32::MAX, 0);
            };
            let usual_words = match connector.reach {
                Reach::Words(_) if *max_gap != u32::MAX => 1,
                Reach::Words(words) => words,
                Reach::Same(Unit::Sentence) => 15,
                Reach::Same(Unit::Paragraph) => 80,
            };
            (usual_words, left.iter().chain(right).map(|&term| postings(term)).sum::<usize>())
        });
    }

    /// Those of the batch's `rows` that pass.
    pub fn sift(
        &self,
        batch: &mut Batch,
        parts: &[Part<'_>],
        rows: Mask,
        stop: Stop<'_>,
    ) -> Result<Mask, Stopped> {
        match self {
            _ if rows == 0 => Ok(0),
            Self::Link(link) => {
                let passed = link.sift(batch, parts, rows, stop)?;
                // Footnotes in mid-sentence may part the two sides by a page.
                Ok(passed | Self::Marked(Mark::Resumed).sift(batch, parts, rows & !passed, stop)?)
            }
            Self::Marked(mark) => {
                let column = batch.column_of(*mark);
                batch.load(parts, &[column], rows);
                Ok(having(batch, column, rows))
            }
            Self::All(all) => all.iter().try_fold(rows, |left, part| part.sift(batch, parts, left, stop)),
            Self::Any(any) => any
                .iter()
                .try_fold(0, |passed, part| Ok(passed | part.sift(batch, parts, rows & !passed, stop)?)),
        }
    }
}

/// The positions of all of a side's terms in one row, ascending.
#[inline(always)]
fn side<'b>(batch: &'b Batch, terms: &[TermId], slot: usize, merged: &'b mut Vec<u32>) -> &'b [u32] {
    let mut found = terms.iter().map(|&term| batch.positions(term, slot)).filter(|own| !own.is_empty());
    let first = found.next().unwrap_or_default();
    let Some(second) = found.next() else { return first };
    merged.clear();
    [first, second].into_iter().chain(found).for_each(|own| merged.extend_from_slice(own));
    merged.sort();
    merged
}

/// Whether `reaches` holds for some later position and the nearest earlier one before it.
#[inline(always)]
fn any_pair(earlier: &[u32], later: &[u32], reaches: &mut impl FnMut(u32, u32) -> bool) -> bool {
    let mut before = 0;
    later.iter().any(|&position| {
        before += earlier[before..].iter().take_while(|&&other| other < position).count();
        before > 0 && reaches(earlier[before - 1], position)
    })
}

impl Link {
    fn sift(
        &self,
        batch: &mut Batch,
        parts: &[Part<'_>],
        rows: Mask,
        stop: Stop<'_>,
    ) -> Result<Mask, Stopped> {
        let mut columns = [&self.left[..], &self.right].concat();
        let (aside, rejoined) = (batch.column_of(Mark::Aside), batch.column_of(Mark::Rejoined));
        let (passed, doubtful) = match self.connector.reach {
            Reach::Same(unit) => {
                let starts = batch.column_of(unit.into());
                columns.push(starts);
                batch.load(parts, &columns, rows);
                let passed = self.linked(batch, rows, stop, |slot, earlier, later| {
                    let starts = batch.positions(starts, slot);
                    starts
                        .get(starts.partition_point(|&start| start <= earlier))
                        .is_none_or(|&next| next > later)
                })?;
                batch.load(parts, &[rejoined], rows & !passed);
                (passed, rows & !passed)
            }
            Reach::Words(words) => {
                batch.load(parts, &columns, rows);
                let mut near: Mask = 0;
                let passed = self.linked(batch, rows, stop, |slot, earlier, later| {
                    near |= Mask::from(later - earlier <= self.max_gap) << slot;
                    later - earlier <= words
                })?;
                let doubtful = near & !passed;
                if doubtful == 0 {
                    return Ok(passed);
                }
                batch.load(parts, &[aside, rejoined], doubtful);
                let past_asides =
                    self.linked(batch, having(batch, aside, doubtful), stop, |slot, earlier, later| {
                        let up_to =
                            |end: u32| batch.positions(aside, slot).partition_point(|&at| at < end) as u32;
                        later - earlier <= self.max_gap
                            && later - earlier - (up_to(later) - up_to(earlier + 1)) <= words
                    })?;
                (passed | past_asides, doubtful)
            }
        };
        // A broken word shortens distances in ways that are left to the exact test.
        Ok(passed | having(batch, rejoined, doubtful))
    }

    /// The rows in which `reaches` holds between the two sides, in an order that the connector allows.
    #[inline(always)]
    fn linked(
        &self,
        batch: &Batch,
        rows: Mask,
        stop: Stop<'_>,
        mut reaches: impl FnMut(usize, u32, u32) -> bool,
    ) -> Result<Mask, Stopped> {
        let (mut passed, mut work, [mut merged_left, mut merged_right]) = (0, 0, [Vec::new(), Vec::new()]);
        for slot in slots(rows) {
            let left = side(batch, &self.left, slot, &mut merged_left);
            let right = side(batch, &self.right, slot, &mut merged_right);
            let reaches = &mut |earlier, later| reaches(slot, earlier, later);
            let is_linked =
                any_pair(left, right, reaches) || !self.connector.ordered && any_pair(right, left, reaches);
            passed |= Mask::from(is_linked) << slot;
            work += left.len() + right.len();
        }
        if work > LONG_PASS {
            stop()?;
        }
        Ok(passed)
    }
}

pub(super) fn having(batch: &Batch, column: usize, rows: Mask) -> Mask {
    slots(rows).fold(0, |mask, slot| mask | Mask::from(!batch.positions(column, slot).is_empty()) << slot)
}
