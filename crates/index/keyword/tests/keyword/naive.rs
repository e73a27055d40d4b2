//! Random queries, and a matcher for them that tries every combination of places.
//!
//! It shares nothing with the product: it makes its own texts, knowing where their words and sentences are,
//! and writes its queries out for the parser.

use std::collections::BTreeSet;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

const WORDS: [&str; 9] = ["lien", "liens", "liable", "tort", "torts", "writ", "bail", "oath", "estoppel"];
const ROOTS: [&str; 4] = ["li!", "lien*", "tort!", "zz!"];

/// A text, and its words, each with the numbers of its sentence and its paragraph.
pub struct Text {
    pub written: String,
    words: Vec<(&'static str, usize, usize)>,
}

impl Text {
    pub fn random(random: &mut StdRng, length: usize) -> Self {
        let (mut written, mut words, mut sentence, mut paragraph) = (String::new(), Vec::new(), 0, 0);
        let vocabulary = &WORDS[..random.random_range(2..=WORDS.len())];
        for _ in 0..length {
            let word = *vocabulary.choose(random).unwrap();
            words.push((word, sentence, paragraph));
            let gap = *[" ", " ", " ", ", ", "-", "\n", ". ", ".\n\n"].choose(random).unwrap();
            sentence += usize::from(gap.starts_with('.'));
            paragraph += usize::from(gap == ".\n\n");
            written.extend([word, gap]);
        }
        Self { written, words }
    }
}

type Span = (usize, usize);

/// One word or phrase of a match. An ordered connector reaches from the whole match, and any other from the part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Found {
    whole: Span,
    part: Span,
}

pub enum Place {
    Phrase(Vec<&'static str>),
    Either(Vec<Place>),
    Chain(Vec<Place>, Vec<&'static str>),
}

pub enum Test {
    Has(Place),
    And(Box<Test>, Box<Test>),
    Or(Box<Test>, Box<Test>),
    Not(Box<Test>, Box<Test>),
}

impl Place {
    fn random(random: &mut StdRng, depth: u32) -> Self {
        let parts = |random: &mut StdRng| {
            Vec::from_iter((0..random.random_range(2..4)).map(|_| Self::random(random, depth - 1)))
        };
        match if depth == 0 { 0 } else { random.random_range(0..4) } {
            0 => {
                let terms = [&WORDS[..], &ROOTS].concat();
                let length = *[1, 1, 1, 2, 3].choose(random).unwrap();
                Self::Phrase((0..length).map(|_| *terms.choose(random).unwrap()).collect())
            }
            1 => Self::Either(parts(random)),
            _ => {
                let parts = parts(random);
                let connectors = ["/1", "/3", "/9", "+1", "+4", "/s", "/p", "+s", "+p"];
                let connectors = parts[1..].iter().map(|_| *connectors.choose(random).unwrap()).collect();
                Self::Chain(parts, connectors)
            }
        }
    }

    fn written(&self) -> String {
        match self {
            Self::Phrase(terms) => format!("\"{}\"", terms.join(" ")),
            Self::Either(parts) => {
                format!("({})", Vec::from_iter(parts.iter().map(Self::written)).join(" OR "))
            }
            Self::Chain(parts, connectors) => {
                let links = connectors
                    .iter()
                    .zip(&parts[1..])
                    .map(|(how, part)| format!(" {how} {}", part.written()));
                format!("({}{})", parts[0].written(), String::from_iter(links))
            }
        }
    }

    fn is_group(&self) -> bool {
        match self {
            Self::Phrase(_) => false,
            Self::Either(parts) => parts.iter().any(Self::is_group),
            Self::Chain(..) => true,
        }
    }

    /// Whether it has only `+` connectors, or one `/` connector alone.
    fn has_order(&self) -> bool {
        match self {
            Self::Phrase(_) => true,
            Self::Either(parts) => parts.iter().all(Self::has_order),
            Self::Chain(parts, connectors) => {
                connectors.iter().all(|how| how.starts_with('+'))
                    || (connectors.len() == 1 && !parts.iter().any(Self::is_group))
            }
        }
    }

    fn is_unclear(&self) -> bool {
        match self {
            Self::Phrase(_) => false,
            Self::Either(parts) => parts.iter().any(Self::is_unclear),
            Self::Chain(parts, connectors) => parts.iter().enumerate().any(|(at, part)| {
                let beside = [at.checked_sub(1), Some(at)].map(|at| connectors.get(at?));
                let is_beside = |sign: char| beside.iter().flatten().any(|how| how.starts_with(sign));
                part.is_unclear()
                    || (part.is_group() && is_beside('+') && (is_beside('/') || !part.has_order()))
            }),
        }
    }

    fn found(&self, text: &Text) -> BTreeSet<Found> {
        match self {
            Self::Phrase(terms) => {
                let fits = |term: &str, word: &str| {
                    term.strip_suffix(['!', '*']).map_or(term == word, |root| word.starts_with(root))
                };
                let windows = text.words.windows(terms.len()).enumerate();
                let found = windows
                    .filter(|(_, words)| terms.iter().zip(*words).all(|(term, word)| fits(term, word.0)));
                let spans = found.map(|(first, _)| (first, first + terms.len() - 1));
                spans.map(|span| Found { whole: span, part: span }).collect()
            }
            Self::Either(parts) => parts.iter().flat_map(|part| part.found(text)).collect(),
            Self::Chain(parts, connectors) => {
                // Each match so far, with the match of its last side.
                let mut paths = BTreeSet::from_iter(parts[0].found(text).into_iter().map(|it| (it, it)));
                for (connector, part) in connectors.iter().zip(&parts[1..]) {
                    let reached = |it: Found| if connector.starts_with('+') { it.whole } else { it.part };
                    let found = part.found(text);
                    let pairs = paths.iter().flat_map(|&path| found.iter().map(move |&next| (path, next)));
                    let linked = pairs
                        .filter(|&((_, last), next)| linked(text, connector, reached(last), reached(next)));
                    paths = BTreeSet::from_iter(linked.flat_map(|((all, _), next)| {
                        let whole = (all.whole.0.min(next.whole.0), all.whole.1.max(next.whole.1));
                        [all.part, next.part].map(|part| (Found { whole, part }, next))
                    }));
                }
                paths.into_iter().map(|(all, _)| all).collect()
            }
        }
    }
}

fn linked(text: &Text, connector: &str, left: Span, right: Span) -> bool {
    let precedes = |(_, end): Span, (start, _): Span| {
        end < start
            && match &connector[1..] {
                "s" => text.words[end].1 == text.words[start].1,
                "p" => text.words[end].2 == text.words[start].2,
                words => start - end <= words.parse().unwrap(),
            }
    };
    precedes(left, right) || (connector.starts_with('/') && precedes(right, left))
}

impl Test {
    pub fn random(random: &mut StdRng, depth: u32) -> Self {
        if depth == 0 || random.random_bool(0.4) {
            let depth = random.random_range(0..3);
            return Self::Has(Place::random(random, depth));
        }
        let join = *[Self::And, Self::Or, Self::Not].choose(random).unwrap();
        join(Box::new(Self::random(random, depth - 1)), Box::new(Self::random(random, depth - 1)))
    }

    pub fn written(&self) -> String {
        match self {
            Self::Has(place) => place.written(),
            Self::And(left, right) => format!("({} AND {})", left.written(), right.written()),
            Self::Or(left, right) => format!("({} OR {})", left.written(), right.written()),
            Self::Not(left, right) => format!("({} NOT {})", left.written(), right.written()),
        }
    }

    /// Whether the manual's rule on a group beside a `+` connector has it refused.
    pub fn is_unclear(&self) -> bool {
        match self {
            Self::Has(place) => place.is_unclear(),
            Self::And(left, right) | Self::Or(left, right) | Self::Not(left, right) => {
                left.is_unclear() || right.is_unclear()
            }
        }
    }

    pub fn matches(&self, text: &Text) -> bool {
        match self {
            Self::Has(place) => !place.found(text).is_empty(),
            Self::And(left, right) => left.matches(text) && right.matches(text),
            Self::Or(left, right) => left.matches(text) || right.matches(text),
            Self::Not(left, right) => left.matches(text) && !right.matches(text),
        }
    }
}
