//! A search's text together with what it means, so that a checker needs no parser.

use tidemark_text::{Query, Syntax};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    pub text: String,
    /// It stands for every word that starts so.
    pub is_root: bool,
}

impl Term {
    pub fn word(text: String) -> Self {
        Self { text, is_root: false }
    }

    /// Every word of a text, in order.
    pub fn all_in(text: &str) -> Vec<Self> {
        tidemark_text::query_words(text).into_iter().map(Self::word).collect()
    }

    fn written(&self) -> String {
        format!("{}{}", self.text, if self.is_root { "!" } else { "" })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Neighbours are 1 apart.
    Words(usize),
    Sentence,
    Paragraph,
}

/// Places in a text, each within reach of the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    /// Each side is a choice of phrases, most of them of one term.
    pub sides: Vec<Vec<Vec<Term>>>,
    /// One fewer than the sides.
    pub reaches: Vec<Reach>,
}

impl Chain {
    pub fn phrase(terms: Vec<Term>) -> Self {
        Self { sides: vec![vec![terms]], reaches: Vec::new() }
    }

    fn is_phrase(&self) -> bool {
        matches!(&self.sides[..], [choice] if matches!(&choice[..], [phrase] if phrase.len() > 1))
    }

    fn written(&self) -> String {
        let phrase = |terms: &Vec<Term>| match &terms[..] {
            [term] => term.written(),
            terms => format!("\"{}\"", side_by_side(terms)),
        };
        let side = |choice: &Vec<Vec<Term>>| match &choice[..] {
            [only] => phrase(only),
            several => format!("({})", several.iter().map(phrase).collect::<Vec<_>>().join(" OR ")),
        };
        let link = |(reach, next): (&Reach, _)| match reach {
            Reach::Words(words) => format!(" /{words} {}", side(next)),
            Reach::Sentence => format!(" /s {}", side(next)),
            Reach::Paragraph => format!(" /p {}", side(next)),
        };
        side(&self.sides[0]) + &self.reaches.iter().zip(&self.sides[1..]).map(link).collect::<String>()
    }
}

fn side_by_side(terms: &[Term]) -> String {
    terms.iter().map(Term::written).collect::<Vec<_>>().join(" ")
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wording {
    pub text: String,
    /// To be sent with `"syntax": "plain"`.
    pub is_plain: bool,
    /// Every hit, of either stage, has all of these.
    pub required: Vec<Chain>,
    /// These only improve the rank.
    pub optional: Vec<Term>,
    pub excluded: Vec<Term>,
}

impl Wording {
    /// Optional terms go with required phrases or with nothing, and excluded ones with other chains.
    pub(crate) fn new(required: Vec<Chain>, optional: Vec<Term>, excluded: Vec<Term>) -> Self {
        let mut parts: Vec<String> = required.iter().map(Chain::written).collect();
        parts.extend(optional.iter().map(Term::written));
        parts.extend(excluded.iter().map(|term| format!("NOT {}", term.written())));
        let text = parts.join(if required.iter().all(Chain::is_phrase) { " " } else { " AND " });
        // A few words of prose may be refused as an unclear exclusion, such as "men but not women", or may have
        // a citation, such as "u s c title vii".
        let is_plain = required.is_empty()
            && Query::parse(&text, Syntax::Legal)
                .map_or(text.contains(" not "), |query| !query.groups().is_empty());
        Self { text, is_plain, required, optional, excluded }
    }

    pub(crate) fn pasted(text: String) -> Self {
        Self { optional: Term::all_in(&text), text, is_plain: true, ..Self::default() }
    }

    /// The terms that count in the score, once for each time that they are written.
    pub fn scored(&self) -> impl Iterator<Item = &Term> {
        self.required.iter().flat_map(|chain| chain.sides.iter().flatten().flatten()).chain(&self.optional)
    }
}
