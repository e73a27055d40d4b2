//! Finds searches' terms in a text, and decides by trying every place whether it has what a search requires.
//!
//! Only the splitting into words, sentences and paragraphs is the product's own code.

use foldhash::HashMap;
use tidemark_text::{Unit, Words};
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

    pub fn add(&mut self, wording: &Wording) -> Meaning {
        let mut numbers = |terms: &[Term]| terms.iter().map(|term| self.number(term)).collect::<Vec<_>>();
        let chain = |chain: &Chain| Linked {
            sides: chain
                .sides
                .iter()
                .map(|side| side.iter().map(|phrase| numbers(phrase)).collect())
                .collect(),
            reaches: chain.reaches.clone(),
        };
        let required = wording.required.iter().map(chain).collect();
        let excluded = numbers(&wording.excluded);
        Meaning { required, excluded, scored: wording.scored().map(|term| self.number(term)).collect() }
    }

    /// Reads `text` into `reading`, whose memory is used again.
    pub fn read(&self, text: &str, reading: &mut Reading) {
        let Reading { places, found, units } = reading;
        places.resize(self.count, Vec::new());
        found.drain(..).for_each(|term| places[term].clear());
        units.clear();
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
            units.push(unit);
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

    /// The first and last place of each occurrence of any of the phrases.
    fn spans(&self, phrases: &[Vec<usize>]) -> Vec<(usize, usize)> {
        let mut spans = Vec::new();
        for phrase in phrases {
            let starts_at = |first: &&usize| {
                phrase.iter().zip(**first..).all(|(&term, at)| self.places[term].contains(&at))
            };
            spans.extend(
                self.places[phrase[0]]
                    .iter()
                    .filter(starts_at)
                    .map(|first| (*first, first + phrase.len() - 1)),
            );
        }
        spans
    }

    fn has(&self, chain: &Linked) -> bool {
        let mut reached = self.spans(&chain.sides[0]);
        for (reach, side) in chain.reaches.iter().zip(&chain.sides[1..]) {
            let is_same =
                |unit: Unit, a: usize, b: usize| self.units[a][unit as usize] == self.units[b][unit as usize];
            let precedes = |(_, end): (usize, usize), (start, _): (usize, usize)| {
                end < start
                    && match *reach {
                        Reach::Words(words) => start - end <= words,
                        Reach::Sentence => is_same(Unit::Sentence, end, start),
                        Reach::Paragraph => is_same(Unit::Paragraph, end, start),
                    }
            };
            let mut next = self.spans(side);
            next.retain(|&span| reached.iter().any(|&other| precedes(span, other) || precedes(other, span)));
            reached = next;
        }
        !reached.is_empty()
    }
}

/// A [`Chain`] of numbered terms.
struct Linked {
    sides: Vec<Vec<Vec<usize>>>,
    reaches: Vec<Reach>,
}

/// A [`Wording`] of numbered terms.
pub struct Meaning {
    required: Vec<Linked>,
    excluded: Vec<usize>,
    pub scored: Vec<usize>,
}

impl Meaning {
    /// Whether a text has what the search requires of every hit. Plain words require nothing.
    pub fn admits(&self, text: &Reading) -> bool {
        let has = |&term: &usize| text.occurrences(term) > 0;
        let has_terms = |side: &Vec<Vec<usize>>| side.iter().any(|phrase| phrase.iter().all(has));
        self.required.iter().all(|chain| chain.sides.iter().all(has_terms))
            && !self.excluded.iter().any(has)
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
            ("The plan was sound. Defects need due care.", false),
            ("The plan was defective, despite all due care.", false),
            ("A design defect is one thing. Another defect needs due care.", false),
            ("The patented plan was defective, despite due care.", false),
        ] {
            terms.read(text, &mut reading);
            assert_eq!(meaning.admits(&reading), admitted, "{text}");
        }
    }
}
