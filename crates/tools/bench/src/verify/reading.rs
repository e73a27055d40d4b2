//! Finds searches' terms in a text, and decides by trying every place whether it has what a search requires.
//!
//! Only the splitting into marked words, and the choice of a phrase's other spellings, are the product's own code.

use std::ops::Range;

use foldhash::HashMap;
use tidemark_text::{
    Condition, List, MAX_PHRASE_STEP, Mark, Marks, Pattern, Query, Slot, Syntax, Unit, Words,
};
use tidemark_workload::{Chain, Reach, Term, Wording};

/// Numbers the different terms of some searches.
#[derive(Default)]
pub struct Terms {
    words: HashMap<String, usize>,
    /// By their first two bytes, which every root has.
    roots: HashMap<[u8; 2], Vec<(String, usize)>>,
    count: usize,
}

impl Terms {
    pub fn count(&self) -> usize {
        self.count
    }

    fn number(&mut self, term: &Term) -> usize {
        let number = if term.is_root {
            let first = *term.text.as_bytes().first_chunk().expect("a root has two letters or more");
            let roots = self.roots.entry(first).or_default();
            let known = roots.iter().find(|(root, _)| *root == term.text).map(|&(_, number)| number);
            known.unwrap_or_else(|| {
                roots.push((term.text.clone(), self.count));
                self.count
            })
        } else {
            *self.words.entry(term.text.clone()).or_insert(self.count)
        };
        self.count = self.count.max(number + 1);
        number
    }

    /// Every way to fill the slots.
    fn spell(&mut self, query: &Query, slots: &[Slot]) -> Vec<Phrase> {
        let mut phrases = vec![(Phrase::new(), Step::default())];
        for (place, slot) in slots.iter().enumerate() {
            let mut longer = Vec::new();
            for (phrase, next) in phrases {
                let spellings = slot.spellings.iter().enumerate();
                for (number, spelling) in spellings.filter(|(_, spelling)| place > 0 || !spelling.is_empty())
                {
                    let (mut phrase, mut next) = (phrase.clone(), next);
                    for (at, term) in spelling.iter().map(|&id| &query.terms()[id]).enumerate() {
                        let term = self.number(&Term { text: term.text.clone(), is_root: term.root });
                        let demand =
                            slot.demands.get(at).copied().filter(|_| number == 0).unwrap_or_default();
                        phrase.push(Step {
                            term,
                            is_page: slot.is_page,
                            has: demand.has,
                            lacks: demand.lacks,
                            not_before: slot.not_before.filter(|_| at + 1 == spelling.len()),
                            leap: slot.leaps_to.filter(|_| at == 0).map(|mark| (mark, spelling.len() - 1)),
                            ..std::mem::take(&mut next)
                        });
                    }
                    longer.push((phrase, Step { list: slot.list, ..next }));
                }
                longer.extend(slot.sign.map(|_| (phrase, Step { sign: slot.sign, list: slot.list, ..next })));
            }
            phrases = longer;
        }
        phrases.into_iter().map(|(phrase, _)| phrase).collect()
    }

    pub fn add(&mut self, wording: &Wording) -> Meaning {
        let query =
            Query::parse(&wording.text, Syntax::Legal).ok().filter(|_| !wording.is_plain).unwrap_or_default();
        let mut spelled = Vec::new();
        query.condition().inspect(|condition| add_spelled(condition, &mut spelled));
        let mut spellings = |phrase: &Vec<Term>| {
            let is_written = |orders: &&Vec<&[Slot]>| {
                let written =
                    orders[0].iter().flat_map(|slot| &slot.spellings[0]).map(|&id| &query.terms()[id].text);
                written.eq(phrase.iter().map(|term| &term.text))
            };
            match spelled.iter().find(is_written) {
                Some(orders) => orders.iter().flat_map(|slots| self.spell(&query, slots)).collect(),
                None => vec![
                    phrase.iter().map(|term| Step { term: self.number(term), ..Step::default() }).collect(),
                ],
            }
        };
        let chain = |chain: &Chain| Linked {
            sides: chain.sides.iter().map(|side| side.iter().flat_map(&mut spellings).collect()).collect(),
            reaches: chain.reaches.clone(),
        };
        let required = wording.required.iter().map(chain).collect();
        let excluded = wording.excluded.iter().flat_map(|term| spellings(&vec![term.clone()])).collect();
        Meaning { required, excluded, scored: wording.scored().map(|term| self.number(term)).collect() }
    }

    /// Reads `text` into `reading`, whose memory is used again.
    pub fn read(&self, text: &str, reading: &mut Reading) {
        let Reading { places, found, units, marks: all_marks, resumed } = reading;
        resumed.clear();
        places.resize(self.count, Vec::new());
        found.drain(..).for_each(|term| places[term].clear());
        units.clear();
        all_marks.clear();
        let (mut words, mut unit) = (Words::new(text), [0; 2]);
        while let Some((word, marks)) = words.next_with_marks() {
            let roots = word.text.as_bytes().first_chunk().and_then(|first| self.roots.get(first));
            let roots = roots.into_iter().flatten().filter(|(root, _)| word.text.starts_with(root));
            for &term in roots.map(|(_, term)| term).chain(self.words.get(word.text)) {
                found.extend(places[term].is_empty().then_some(term));
                places[term].push(units.len());
            }
            let starts = |kind: Unit| u32::from(marks.iter().any(|mark| mark == kind.into()));
            unit = [Unit::Sentence, Unit::Paragraph].map(|kind| unit[kind as usize] + starts(kind));
            resumed.extend(marks.has(Mark::Resumed).then_some(units.len()));
            units.push(unit);
            all_marks.push(marks);
        }
    }
}

/// Adds the phrases of a condition that have other spellings or whose signs matter, each in all its orders.
fn add_spelled<'a>(condition: &'a Condition, spelled: &mut Vec<Vec<&'a [Slot]>>) {
    match condition {
        Condition::Has(pattern) => add_patterns(pattern, spelled),
        Condition::All(parts) | Condition::Any(parts) => {
            parts.iter().for_each(|part| add_spelled(part, spelled))
        }
        Condition::Not(inner) => add_spelled(inner, spelled),
    }
}

fn add_patterns<'a>(pattern: &'a Pattern, spelled: &mut Vec<Vec<&'a [Slot]>>) {
    let slots =
        |pattern: &'a Pattern| if let Pattern::Spelled(slots) = pattern { Some(&slots[..]) } else { None };
    match pattern {
        Pattern::Phrase(_) => {}
        Pattern::Spelled(slots) => spelled.push(vec![slots]),
        // The workloads' own alternatives are single words.
        Pattern::Either(orders) if slots(&orders[0]).is_some_and(|slots| slots.len() > 1) => {
            spelled.push(orders.iter().filter_map(slots).collect())
        }
        Pattern::Either(parts) | Pattern::Chain(parts, _) => {
            parts.iter().for_each(|part| add_patterns(part, spelled))
        }
    }
}

/// One text, as some [`Terms`] see it.
#[derive(Clone, Default)]
pub struct Reading {
    /// For each term.
    places: Vec<Vec<usize>>,
    found: Vec<usize>,
    /// For each word, the numbers of its sentence and its paragraph.
    units: Vec<[u32; 2]>,
    marks: Vec<Marks>,
    resumed: Vec<usize>,
}

impl Reading {
    pub fn length(&self) -> usize {
        self.units.len()
    }

    pub fn occurrences(&self, term: usize) -> usize {
        self.places[term].len()
    }

    /// The terms that the text has.
    pub fn found(&self) -> &[usize] {
        &self.found
    }

    fn is(&self, place: usize, mark: Mark) -> bool {
        self.marks.get(place).is_some_and(|marks| marks.has(mark))
    }

    /// The whole of a broken word stands between its halves, and covers both and any asides.
    fn cover(&self, place: usize) -> (usize, usize) {
        match self.is(place, Mark::Rejoined) {
            true if self.is(place, Mark::Aside) => (place - 1, place + 1),
            true => (place - 1, self.after(place)),
            false => (place, place),
        }
    }

    /// The next place that belongs to the text itself.
    fn after(&self, place: usize) -> usize {
        let is_passed = |&at: &usize| self.is(at, Mark::Aside) || self.is(at, Mark::Rejoined);
        place + 1 + (place + 1..).take_while(is_passed).count()
    }

    /// The footnotes that come last before `place`, if they interrupt a sentence.
    fn footnotes_before(&self, place: usize) -> Option<Range<usize>> {
        let end = *self.resumed.iter().rfind(|&&at| at <= place)?;
        Some((0..end).rfind(|&at| self.is(at, Mark::Footnotes))?..end)
    }

    /// Where the list begins that the word at `place` is a later member of.
    fn first_of(&self, list: List, place: usize) -> Option<usize> {
        let [first, later] = list.marks();
        self.is(place, later).then(|| (0..place).rfind(|&at| self.is(at, first)))?
    }

    /// Whether the step's word at `place` goes on with a phrase that ends at `last`.
    fn follows(&self, last: usize, step: Step, place: usize) -> bool {
        if let Some((mark, further)) = step.leap {
            return (last + 1..self.length()).find(|&at| self.is(at, mark)) == Some(place + further);
        }
        let (start, in_text) = (self.cover(place).0, self.after(last));
        let next = last + 1 + usize::from(self.is(last + 1, Mark::Rejoined));
        let is_next = match self.is(last, Mark::Aside) {
            true => start == next,
            false => start == in_text || (start == next && !step.is_page),
        };
        let is_past_footnotes = self.footnotes_before(start) == Some(in_text..start);
        let is_listed = step.list.and_then(|list| self.first_of(list, start)) == Some(in_text);
        (is_listed || is_past_footnotes || (is_next && place - last <= MAX_PHRASE_STEP as usize))
            && step.sign.is_none_or(|sign| self.is(last + 1, sign) || self.is(in_text, sign))
    }

    /// The first and last place of each occurrence of any of the phrases.
    fn spans(&self, phrases: &[Phrase]) -> Vec<(usize, usize)> {
        let mut all = Vec::new();
        for phrase in phrases {
            let mut spans = Vec::new();
            for (number, &step) in phrase.iter().enumerate() {
                let mut longer = Vec::new();
                for &place in &self.places[step.term] {
                    let (start, end) = self.cover(place);
                    if step.not_before.is_some_and(|mark| self.is(end + 1, mark))
                        || !step.has.iter().all(|mark| self.is(end, mark))
                        || step.lacks.iter().any(|mark| self.is(end, mark))
                    {
                        continue;
                    }
                    let may_begin = step.sign.is_none_or(|sign| self.is(start, sign))
                        || step.list.is_some_and(|list| self.first_of(list, start).is_some());
                    let leads_here =
                        |&&(_, last): &&(usize, usize)| last < start && self.follows(last, step, place);
                    longer.extend((number == 0 && may_begin).then_some((start, end)));
                    longer.extend(spans.iter().filter(leads_here).map(|&(first, _)| (first, end)));
                }
                spans = longer;
            }
            all.extend(spans);
        }
        all
    }

    /// Whether `start` is near enough after `end`, without the footnotes between them.
    fn is_in_reach(&self, reach: &Reach, end: usize, start: usize) -> bool {
        let earlier = |notes: &Range<usize>| self.footnotes_before(notes.start);
        let all = std::iter::successors(self.footnotes_before(start), earlier);
        let skipped = Vec::from_iter(all.take_while(|notes| end < notes.start));
        let is_same = |unit: Unit| {
            let starts = |a: usize, b: usize| self.units[b][unit as usize] - self.units[a][unit as usize];
            starts(end, start) == skipped.iter().map(|notes| starts(notes.start - 1, notes.end)).sum::<u32>()
        };
        match *reach {
            Reach::Words(words) => {
                let is_skipped = |at: &usize| skipped.iter().any(|notes| notes.contains(at));
                let counted = (end + 1..start).filter(|at| !is_skipped(at) && !self.is(*at, Mark::Aside));
                let rejoined = counted.clone().filter(|&at| self.is(at, Mark::Rejoined));
                counted.count() < words + 2 * rejoined.count()
            }
            Reach::Sentence => is_same(Unit::Sentence),
            Reach::Paragraph => is_same(Unit::Paragraph),
        }
    }

    fn has(&self, chain: &Linked) -> bool {
        let mut reached = self.spans(&chain.sides[0]);
        for (reach, side) in chain.reaches.iter().zip(&chain.sides[1..]) {
            let precedes = |(_, end): (usize, usize), (start, _): (usize, usize)| {
                end < start && self.is_in_reach(reach, end, start)
            };
            let mut next = self.spans(side);
            next.retain(|&span| reached.iter().any(|&other| precedes(span, other) || precedes(other, span)));
            reached = next;
        }
        !reached.is_empty()
    }
}

/// A numbered term of a phrase, and how it may follow the one before.
#[derive(Clone, Copy, Default)]
struct Step {
    term: usize,
    /// The mark that a sign before it must have given it.
    sign: Option<Mark>,
    list: Option<List>,
    is_page: bool,
    has: Marks,
    lacks: Marks,
    not_before: Option<Mark>,
    /// It stands anywhere further on, so many words before the next that has the mark.
    leap: Option<(Mark, usize)>,
}

type Phrase = Vec<Step>;

/// A [`Chain`] of numbered terms.
struct Linked {
    sides: Vec<Vec<Phrase>>,
    reaches: Vec<Reach>,
}

/// A [`Wording`] of numbered terms.
pub struct Meaning {
    required: Vec<Linked>,
    excluded: Vec<Phrase>,
    pub scored: Vec<usize>,
}

impl Meaning {
    /// Whether a text has what the search requires of every hit. Plain words require nothing.
    pub fn admits(&self, text: &Reading) -> bool {
        let has = |&term: &usize| text.occurrences(term) > 0;
        let has_terms =
            |side: &Vec<Phrase>| side.iter().any(|phrase| phrase.iter().all(|step| has(&step.term)));
        self.required.iter().all(|chain| chain.sides.iter().all(has_terms))
            && text.spans(&self.excluded).is_empty()
            && self.required.iter().all(|chain| text.has(chain))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_roots_and_exclusions_mean_what_the_manual_says() {
        let word =
            |text: &str| vec![Term { text: text.trim_end_matches('!').into(), is_root: text.ends_with('!') }];
        let sides =
            vec![vec![word("design"), word("plan")], vec![word("defect!")], vec![Term::all_in("due care")]];
        let required = vec![Chain { sides, reaches: vec![Reach::Sentence, Reach::Words(2)] }];
        let (mut terms, mut reading) = (Terms::default(), Reading::default());
        let meaning = terms.add(&Wording { required, excluded: word("patent!"), ..Default::default() });
        for (text, admitted) in [
            ("The plan was defective, despite due care.", true),
            ("Due care hid defects of design.", true),
            ("The plan was defective, despite *692 due [6] care.", true),
            ("The plan was defec-\ntive, de-\nspite due care.", true),
            ("The plan was defective,\n\n1 See the record below.\n\u{c}despite due care.", true),
            ("The plan was sound. Defects need due care.", false),
            ("The plan was defective, despite all due care.", false),
            ("A design defect is one thing. Another defect needs due care.", false),
            ("The patented plan was defective, despite due care.", false),
        ] {
            terms.read(text, &mut reading);
            assert_eq!(meaning.admits(&reading), admitted, "{text}");
        }
    }

    #[test]
    fn a_phrase_has_its_other_spellings() {
        for (source, text, admitted) in [
            ("42 U. S. C. § 1983", "Under 42 U.S.C.A. Sec. 1983.", true),
            ("365 U. S. 167", "See 365 U. S. *44 167.", true),
            ("365 U. S. 167", "See 365 U. S., at 167.", false),
            ("42 U. S. C. § 1985", "Under 42 U.S.C. §§ 1981(a), 1983 and 1985.", true),
            ("42 U. S. C. § 1985", "Under 42 U.S.C. §§ 1981, 1983 and 28 U.S.C. §§ 1, 1985.", false),
            ("§ 1985", "Under §§ 1981-88.", true),
            ("§ 1985", "Born in 1985.", false),
            ("28 U. S. C. § 380", "Under U.S.C., Tit. 28, § 380.", true),
            ("28 U. S. C. § 380", "Under sections 380 and 381 of title 28.", true),
            ("28 U. S. C. § 380", "Under section 380 of title 18 and section 5 of title 28.", false),
            ("28 U. S. C. § 380", "Under 28 U.S.C. § 380-1.", false),
            ("\"fine of 500\"", "A fine of $500.", true),
            ("\"fine of 500\"", "A fine of $500,000.", false),
            ("\"500 fine\"", "A $1,500 fine.", false),
            ("85 Fed. Reg. 12", "See 85 Fed. Reg. 12,345.", false),
            ("5 U. S. 1", "See 5 U.S. (1 Cranch) 137.", false),
            ("\"the jury\"", "the\n8\n\u{c}Opinion of the Court\njury", true),
            ("\"the jury\"", "a\n8\n\u{c}Opinion of the Court\njury", false),
            ("\"cease and desist\"", "They must cease & desist.", true),
            ("\"cease and desist\"", "They must cease, desist.", false),
        ] {
            let required = vec![Chain { sides: vec![vec![Term::all_in(source)]], reaches: Vec::new() }];
            let (mut terms, mut reading) = (Terms::default(), Reading::default());
            let meaning = terms.add(&Wording { text: source.into(), required, ..Default::default() });
            terms.read(text, &mut reading);
            assert_eq!(meaning.admits(&reading), admitted, "{source} in {text}");
        }
    }
}
