//! Finds words side by side, passing over page marks and reading broken words both whole and in halves.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use crate::{Demand, List, Mark, Places, Slot, TermId, spans::Span, words::MAX_PRINTED_WORDS};

/// The most positions from the end of a word to the next. A running header, a rejoined word, a footnote's number and
/// two editions' page marks may all stand between.
pub const MAX_PHRASE_STEP: u32 = MAX_PRINTED_WORDS + 5;
/// How many words or slots are sought in the whole text before the rest. A first slot may be a sign, which needs the second.
const OPENING: usize = 2;
/// Few filings have a phrase's opening more often.
const FIRST_LOT: usize = 256;

/// The positions in a document that are not simply the next word of its text.
pub(crate) struct Interruptions {
    asides: Vec<u32>,
    /// The same again, as a phrase asks about each of its words.
    aside_set: FixedBitSet,
    rejoined: FixedBitSet,
    /// Those of the rejoined words that are not asides themselves.
    rejoined_in_text: Vec<u32>,
    /// For each page's footnotes, their first word and the first after them.
    footnotes: Vec<Range<u32>>,
    /// The halves of each word that footnotes part. Its whole stands after the second.
    parted: Vec<Span>,
}

impl Interruptions {
    pub fn of(places: &mut impl Places) -> Self {
        let [asides, resumed] = [Mark::Aside, Mark::Resumed].map(|mark| places.marked(mark).to_vec());
        let (aside_set, rejoined) = (set_of(&asides), places.marked(Mark::Rejoined));
        let rejoined_in_text =
            rejoined.iter().copied().filter(|&at| !aside_set.contains(at as usize)).collect();
        let rejoined = set_of(rejoined);
        let footnotes = resumed.into_iter().filter_map(|end| {
            let starts = places.marked(Mark::Footnotes);
            Some(*starts[..starts.partition_point(|&start| start < end)].last()?..end)
        });
        let footnotes = Vec::from_iter(footnotes);
        let wholes = if footnotes.is_empty() { &[] } else { places.marked(Mark::Parted) };
        let parted = footnotes.iter().filter(|notes| wholes.binary_search(&(notes.end + 1)).is_ok());
        let parted = parted.map(|notes| Span { first: notes.start - 1, last: notes.end }).collect();
        Self { asides, aside_set, rejoined, rejoined_in_text, footnotes, parted }
    }

    pub fn footnotes(&self) -> &[Range<u32>] {
        &self.footnotes
    }

    /// The footnotes that end by `position`, and those that begin after it.
    pub fn footnotes_around(&self, position: u32) -> (&[Range<u32>], &[Range<u32>]) {
        let before = self.footnotes.partition_point(|notes| notes.end <= position);
        let after = self.footnotes.partition_point(|notes| notes.start <= position);
        (&self.footnotes[..before], &self.footnotes[after..])
    }

    /// The parts of a span that are not footnotes which it goes over.
    pub fn around_footnotes(&self, span: Span) -> Vec<Span> {
        let (mut parts, mut first) = (Vec::new(), span.first);
        for notes in self.footnotes_around(span.first).1.iter().take_while(|notes| notes.end <= span.last) {
            parts.push(Span { first, last: notes.start - 1 });
            first = notes.end;
        }
        parts.push(Span { first, ..span });
        parts
    }

    /// How many words apart two positions are. An aside counts as none, and a broken word as one.
    pub fn distance(&self, earlier: u32, later: u32) -> u32 {
        let between = |list: &[u32]| {
            (list.partition_point(|&at| at < later) - list.partition_point(|&at| at <= earlier)) as u32
        };
        (later - earlier).saturating_sub(between(&self.asides) + 2 * between(&self.rejoined_in_text))
    }

    /// The stretch of text that the word at `position` covers: both halves, if it is rejoined or parted.
    fn cover(&self, position: u32) -> Span {
        if let Ok(place) = self.parted.binary_search_by_key(&position, |halves| halves.last + 1) {
            return self.parted[place];
        }
        if !self.rejoined.contains(position as usize) {
            return Span { first: position, last: position };
        }
        let last = if self.is_aside(position) { position + 1 } else { self.next_in_text(position) };
        Span { first: position - 1, last }
    }

    /// The position after `last`, passing over the whole of a word whose first half is there.
    fn next(&self, last: u32) -> u32 {
        last + 1 + u32::from(self.rejoined.contains(last as usize + 1))
    }

    fn is_aside(&self, position: u32) -> bool {
        self.aside_set.contains(position as usize)
    }

    /// The first position after `last` that is no aside, nor the whole of a word whose first half is at `last`.
    fn next_in_text(&self, last: u32) -> u32 {
        let from = self.next(last);
        from + (from..from + MAX_PHRASE_STEP).take_while(|&at| self.is_aside(at)).count() as u32
    }

    /// Where a phrase goes on in the text after its word at `last`.
    fn following(&self, last: u32) -> u32 {
        if self.is_aside(last) { self.next(last) } else { self.next_in_text(last) }
    }

    /// Lengthens each span by a word at one of `positions`, and drops those that no such word follows.
    ///
    /// Asides are passed over only from one word of the text to the next, so that no phrase is made of the text's
    /// words and some from the middle of a header. If `is_page`, the word is no aside unless the one before is too.
    ///
    /// It passes each list once. The spans are in the order of their last words, and stay so.
    fn extend(&self, spans: &mut Vec<Span>, mut positions: &[u32], is_page: bool) {
        if !self.footnotes.is_empty() {
            self.add_past_footnotes(spans);
        }
        if self.asides.is_empty() && self.rejoined.is_empty() {
            return spans.retain_mut(|span| {
                span.last += 1;
                skip_before(&mut positions, span.last);
                positions.first() == Some(&span.last)
            });
        }
        let mut further = self.through_parted(spans, positions);
        spans.retain_mut(|span| {
            let last = span.last;
            skip_before(&mut positions, last + 1);
            if positions.first().is_none_or(|&position| position - last > MAX_PHRASE_STEP) {
                return false;
            }
            let in_text = self.following(last);
            // The whole of a broken word stands after its first half.
            let near = positions.iter().take_while(|&&at| at <= in_text + 1 && at - last <= MAX_PHRASE_STEP);
            let mut next = near
                .map(|&position| self.cover(position))
                .filter(|word| word.first == in_text || (word.first == self.next(last) && !is_page));
            let Some(word) = next.next() else { return false };
            span.last = word.last;
            further.extend(next.map(|word| Span { last: word.last, ..*span }));
            true
        });
        spans.append(&mut further);
        order_by_ends(spans);
    }

    /// The spans that a parted word at one of `positions` follows, lengthened by it.
    fn through_parted(&self, spans: &[Span], positions: &[u32]) -> Vec<Span> {
        let found = self.parted.iter().filter(|halves| positions.binary_search(&(halves.last + 1)).is_ok());
        let lengthened = found.filter_map(|halves| {
            let before = spans[..spans.partition_point(|span| span.last < halves.first)].iter().rev();
            let span = before
                .take(MAX_PHRASE_STEP as usize)
                .find(|span| self.following(span.last) == halves.first)?;
            Some(Span { last: halves.last, ..*span })
        });
        lengthened.collect()
    }

    /// Where footnotes follow a span, adds the span as it is when stretched over them.
    fn add_past_footnotes(&self, spans: &mut Vec<Span>) {
        for span in spans.clone() {
            let next = self.footnotes_around(span.last).1.first();
            let notes = next.filter(|notes| notes.start == self.next_in_text(span.last));
            spans.extend(notes.map(|notes| Span { last: notes.end - 1, ..span }));
        }
        order_by_ends(spans);
    }

    /// Where a run of terms is found: anywhere, or as the continuation of `before`.
    fn run(&self, before: Option<&[Span]>, terms: &[TermId], places: &mut impl Places) -> Vec<Span> {
        self.run_as_demanded(before, terms, &[], false, places)
    }

    /// The same for one of a slot's spellings.
    fn spelled(
        &self,
        before: Option<&[Span]>,
        slot: &Slot,
        spelling: usize,
        places: &mut impl Places,
    ) -> Vec<Span> {
        let (terms, demands) =
            (&slot.spellings[spelling], if spelling == 0 { &slot.demands[..] } else { &[] });
        let (Some(mark), Some(before)) = (slot.leaps_to, before) else {
            return self.run_as_demanded(before, terms, demands, slot.is_page, places);
        };
        let found = self.run(None, terms, places);
        let marked = places.marked(mark);
        let leap = |span: &Span| {
            let last = *marked.get(marked.partition_point(|&at| at <= span.last))?;
            found.binary_search_by_key(&last, |it| it.last).is_ok().then_some(Span { last, ..*span })
        };
        before.iter().filter_map(leap).collect()
    }

    fn run_as_demanded(
        &self,
        before: Option<&[Span]>,
        terms: &[TermId],
        demands: &[Demand],
        is_page: bool,
        places: &mut impl Places,
    ) -> Vec<Span> {
        let (mut spans, read) = match (before, terms) {
            (Some(before), _) => (before.to_vec(), 0),
            (None, []) => return Vec::new(),
            (None, [first, ..]) => {
                let mut spans = Vec::from_iter(places.positions(*first).iter().map(|&at| self.cover(at)));
                if !self.rejoined.is_empty() || !self.parted.is_empty() {
                    order_by_ends(&mut spans);
                }
                keep_as_demanded(&mut spans, demands.first(), places);
                (spans, 1)
            }
        };
        for (place, &term) in terms.iter().enumerate().skip(read) {
            if spans.is_empty() {
                break;
            }
            self.extend(&mut spans, places.positions(term), is_page);
            keep_as_demanded(&mut spans, demands.get(place), places);
        }
        spans
    }

    /// Where the slots are filled one after another: anywhere, or as the continuation of `before`.
    fn fill(&self, mut before: Option<Vec<Span>>, slots: &[Slot], places: &mut impl Places) -> Vec<Span> {
        let is_start = before.is_none();
        for (index, slot) in slots.iter().enumerate() {
            let mut spans = Vec::new();
            for (number, spelling) in slot.spellings.iter().enumerate() {
                // A reporter has many spellings, and a filing seldom has the words of more than one.
                if !spelling.iter().rev().all(|&term| places.has(term)) {
                    continue;
                }
                spans.extend(self.spelled(before.as_deref(), slot, number, places));
                order_by_ends(&mut spans);
            }
            if let (Some(sign), Some(before)) = (slot.sign, &before) {
                let marked = places.marked(sign);
                let is_signed = |at: u32| marked.binary_search(&at).is_ok();
                let signed =
                    |span: &&Span| is_signed(span.last + 1) || is_signed(self.next_in_text(span.last));
                spans.extend(before.iter().filter(signed));
                order_by_ends(&mut spans);
            }
            // The phrase may also begin with this slot, after the sign that stands for the first.
            if let Some(sign) = slots[0].sign.filter(|_| index == 1 && is_start) {
                for spelling in 0..slot.spellings.len() {
                    let alone = self.spelled(None, slot, spelling, places);
                    for mark in [sign].into_iter().chain(slots[0].list.map(|list| list.marks()[1])) {
                        let marked = places.marked(mark);
                        spans.extend(alone.iter().filter(|span| marked.binary_search(&span.first).is_ok()));
                    }
                }
                order_by_ends(&mut spans);
            }
            if let Some(mark) = slot.not_before.filter(|_| !spans.is_empty()) {
                let marked = places.marked(mark);
                spans.retain(|span| marked.binary_search(&(span.last + 1)).is_err());
            }
            if let Some(list) = slot.list {
                self.add_later_members(&mut spans, list, places);
            }
            if spans.is_empty() && (index > 0 || !is_start || slot.sign.is_none()) {
                return spans;
            }
            before = Some(spans);
        }
        before.unwrap_or_default()
    }

    /// Where a list's first member follows a span, adds the span as it is when stretched up to each later member.
    fn add_later_members(&self, spans: &mut Vec<Span>, list: List, places: &mut impl Places) {
        let [first, later] = list.marks();
        let firsts = places.marked(first).to_vec();
        if firsts.is_empty() {
            return;
        }
        let laters = places.marked(later);
        for span in spans.clone() {
            let Ok(place) = firsts.binary_search(&self.next_in_text(span.last)) else { continue };
            let members = laters[laters.partition_point(|&at| at <= firsts[place])..].iter();
            let members = members.take_while(|&at| firsts.get(place + 1).is_none_or(|next| at < next));
            spans.extend(members.map(|&at| Span { last: at - 1, ..span }));
        }
        order_by_ends(spans);
    }
}

/// Keeps the spans whose last word meets the demand.
fn keep_as_demanded(spans: &mut Vec<Span>, demand: Option<&Demand>, places: &mut impl Places) {
    for (mark, is_needed) in demand.into_iter().flat_map(|demand| demand.iter()) {
        if !spans.is_empty() {
            let marked = places.marked(mark);
            spans.retain(|span| marked.binary_search(&span.last).is_ok() == is_needed);
        }
    }
}

fn set_of(positions: &[u32]) -> FixedBitSet {
    let mut set = FixedBitSet::with_capacity(positions.last().map_or(0, |&last| last as usize + 1));
    positions.iter().for_each(|&at| set.insert(at as usize));
    set
}

fn skip_before(positions: &mut &[u32], least: u32) {
    *positions = &positions[positions.iter().take_while(|&&position| position < least).count()..];
}

/// Keeps the shortest of the spans that end at one word, so that there are never more spans than words.
fn order_by_ends(spans: &mut Vec<Span>) {
    spans.sort_by_key(|span| (span.last, std::cmp::Reverse(span.first)));
    spans.dedup_by_key(|span| span.last);
}

/// Whether `goes_on` holds for some lot of the spans. The lots grow, so a match that comes early in a repetitive
/// text does not cost a pass over all of it for each word.
fn any_lot(mut spans: &[Span], mut goes_on: impl FnMut(&[Span]) -> bool) -> bool {
    let mut size = FIRST_LOT;
    while let Some(lot) = spans.chunks(size).next() {
        if goes_on(lot) {
            return true;
        }
        (spans, size) = (&spans[lot.len()..], 16 * size);
    }
    false
}

/// Where the terms stand side by side, in order.
pub(crate) fn phrase_spans(terms: &[TermId], places: &mut impl Places) -> Vec<Span> {
    let mut spans = Interruptions::of(places).run(None, terms, places);
    spans.sort();
    spans
}

pub(crate) fn has_phrase(terms: &[TermId], places: &mut impl Places) -> bool {
    let interruptions = Interruptions::of(places);
    let (opening, rest) = terms.split_at(OPENING.min(terms.len()));
    let openings = interruptions.run(None, opening, places);
    any_lot(&openings, |lot| !interruptions.run(Some(lot), rest, places).is_empty())
}

/// Where the slots are filled one after another, in order. The first is empty only as a sign, and the last has no sign.
pub(crate) fn spelled_spans(slots: &[Slot], places: &mut impl Places) -> Vec<Span> {
    let mut spans = Interruptions::of(places).fill(None, slots, places);
    spans.sort();
    spans
}

pub(crate) fn has_spelled(slots: &[Slot], places: &mut impl Places) -> bool {
    let interruptions = Interruptions::of(places);
    let (opening, rest) = slots.split_at(OPENING.min(slots.len()));
    let openings = interruptions.fill(None, opening, places);
    any_lot(&openings, |lot| !interruptions.fill(Some(lot.to_vec()), rest, places).is_empty())
}
