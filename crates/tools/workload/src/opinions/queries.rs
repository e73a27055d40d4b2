//! Searches as lawyers write them, each made from one passage and embedded from its own words.

use rand::{
    Rng,
    seq::{IndexedRandom, index},
};

use super::{Chunk, Opinions};
use crate::{Chain, Query, QueryKind, QueryShape, Reach, Term, Version, Wording, random::Random};

const MIX: [(QueryKind, u32); 6] = [
    (QueryKind::Words, 55),
    (QueryKind::Paragraph, 5),
    (QueryKind::Connectors, 15),
    (QueryKind::Phrases, 15),
    (QueryKind::Citation, 8),
    (QueryKind::Passage, 2),
];
const PASSAGE_CHUNKS: usize = 120;
/// Commoner words are the likes of "the" and "court", which nobody picks as a search term.
const FIRST_TERM_RANK: u32 = 60;
const SHORTEST_ROOT: usize = 4;
/// A given document may have no citation, say. After so many tries, it is searched for by its text.
const TRIES_ON_A_DOCUMENT: usize = 4;

/// A wording, and the chunks that it was made of.
type Made = Option<(Wording, Vec<Chunk>)>;

impl Opinions {
    /// It has no filter yet, and asks for no snippets.
    pub fn query(&self, random: &mut Random, shape: &QueryShape, about: Option<Version>) -> Query {
        let drawn = MIX.choose_weighted(random, |&(_, share)| share).expect("the shares are positive").0;
        let mut kind = shape.only.unwrap_or(drawn);
        let length = PASSAGE_CHUNKS.max(2 * shape.query_words.unwrap_or(0) as usize);
        let attempt = |tries| {
            let passage = about.map_or_else(
                || self.draw_window(random, length, true).1.map(|place| self.folder.chunk(place)).collect(),
                |version| self.chunks(version),
            );
            if about.is_some() && tries == TRIES_ON_A_DOCUMENT {
                kind = QueryKind::Paragraph;
            }
            match kind {
                QueryKind::Words => self.plain_words(random, shape, &passage),
                QueryKind::Paragraph => self.paragraph(random, &passage),
                QueryKind::Connectors => self.connectors(random, &passage),
                QueryKind::Phrases => self.phrases(random, &passage),
                QueryKind::Citation => self.citation(random, &passage),
                QueryKind::Passage => self.quotation(random, &passage),
            }
        };
        let (wording, chunks) = (0..).find_map(attempt).expect("some passage will do");
        let vector = self.dense_vector(&chunks, about.and_then(|version| self.shape.era(version)));
        Query::new(kind, wording, vector, self.token_vectors(shape.query_tokens as usize, chunks))
    }

    /// The chunk's word, if it is one word of letters alone.
    fn word(&self, chunk: Chunk) -> Option<Term> {
        let [term] = Term::all_in(&self.spell(&[chunk])).try_into().ok()?;
        term.text.bytes().all(|byte| byte.is_ascii_lowercase()).then_some(term)
    }

    fn words(&self, chunks: &[Chunk]) -> Option<Vec<Term>> {
        chunks.iter().map(|&chunk| self.word(chunk)).collect()
    }

    fn is_search_term(&self, chunk: Chunk) -> bool {
        self.folder.rank(chunk) >= FIRST_TERM_RANK
            && self.folder.spelling(chunk).len() >= SHORTEST_ROOT
            && self.word(chunk).is_some()
    }

    /// `count` of the passage's different search terms, in its order.
    fn search_terms(&self, random: &mut Random, passage: &[Chunk], count: usize) -> Option<Vec<Chunk>> {
        let mut terms: Vec<Chunk> = Vec::new();
        for &chunk in passage.iter().filter(|&&chunk| self.is_search_term(chunk)) {
            if terms.iter().all(|&other| self.folder.rank(other) != self.folder.rank(chunk)) {
                terms.push(chunk);
            }
        }
        let mut chosen =
            (terms.len() >= count).then(|| index::sample(random, terms.len(), count))?.into_vec();
        chosen.sort_unstable();
        Some(chosen.into_iter().map(|place| terms[place]).collect())
    }

    fn plain_words(&self, random: &mut Random, shape: &QueryShape, passage: &[Chunk]) -> Made {
        let count = shape.query_words.unwrap_or(random.random_range(2..=20)) as usize;
        let rest = &passage[random.random_range(0..passage.len())..];
        let (terms, chunks): (Vec<_>, Vec<_>) =
            rest.iter().filter_map(|&chunk| Some((self.word(chunk)?, chunk))).take(count).unzip();
        (terms.len() == count).then(|| (Wording::new(Vec::new(), terms, Vec::new()), chunks))
    }

    fn paragraph(&self, random: &mut Random, passage: &[Chunk]) -> Made {
        let chunks = &passage[..random.random_range(40..=120).min(passage.len())];
        Some((Wording::pasted(self.spell(chunks)), chunks.to_vec()))
    }

    /// Two to four groups of alternatives, joined by connectors and `AND`, and at times a `NOT`.
    fn connectors(&self, random: &mut Random, passage: &[Chunk]) -> Made {
        let count = random.random_range(3..=12);
        let mut chunks = self.search_terms(random, passage, count)?;
        let mut terms = self.words(&chunks)?;
        for term in &mut terms {
            if random.random() {
                term.text
                    .truncate(term.text.len().saturating_sub(random.random_range(0..=3)).max(SHORTEST_ROOT));
                term.is_root = term.text.len() >= SHORTEST_ROOT;
            }
        }
        let excluded = terms.split_off(count - usize::from(random.random_bool(0.25)));
        chunks.truncate(terms.len());
        let groups = random.random_range(2..=4).clamp(terms.len().div_ceil(4), terms.len());
        let mut chains: Vec<Chain> = Vec::new();
        for group in 0..groups {
            let members = &terms[terms.len() * group / groups..terms.len() * (group + 1) / groups];
            let side = members.iter().map(|term| vec![term.clone()]).collect();
            let reach = match random.random_range(0..10) {
                0..3 => Some(Reach::Sentence),
                3..5 => Some(Reach::Paragraph),
                5..7 => Some(Reach::Words(random.random_range(2..=25))),
                _ => None,
            };
            match chains.last_mut().zip(reach) {
                Some((chain, reach)) => {
                    chain.sides.push(side);
                    chain.reaches.push(reach);
                }
                None => chains.push(Chain { sides: vec![side], reaches: Vec::new() }),
            }
        }
        Some((Wording::new(chains, Vec::new(), excluded), chunks))
    }

    /// One phrase, or at times two, each from one search term to another, among a few more terms.
    fn phrases(&self, random: &mut Random, passage: &[Chunk]) -> Made {
        let (mut chains, mut chunks) = (Vec::new(), Vec::new());
        for _ in 0..1 + usize::from(random.random_bool(0.25)) {
            let length = if random.random_bool(0.7) { 2 } else { 3 };
            let runs_on =
                |chunk: &Chunk| self.folder.spelling(*chunk).last().is_some_and(u8::is_ascii_alphabetic);
            let is_phrase = |run: &&[Chunk]| {
                run[..length - 1].iter().all(runs_on)
                    && self.is_search_term(run[0])
                    && self.is_search_term(run[length - 1])
            };
            let run = passage[random.random_range(0..passage.len())..].windows(length).find(is_phrase)?;
            chains.push(Chain::phrase(self.words(run)?));
            chunks.extend(run);
        }
        let count = random.random_range(1..=6);
        let others = self.search_terms(random, passage, count)?;
        Some((Wording::new(chains, self.words(&others)?, Vec::new()), [chunks, others].concat()))
    }

    /// A case in the United States Reports or a section of the Code, as the opinion spells it. Half are quoted.
    fn citation(&self, random: &mut Random, passage: &[Chunk]) -> Made {
        let is_number = |term: &Term| term.text.bytes().all(|byte| byte.is_ascii_digit());
        let starts_with_digit = |run: &&[Chunk]| self.folder.spelling(run[0])[0].is_ascii_digit();
        let cited = |run: &[Chunk]| {
            let text = self.spell(run).trim_end_matches([',', '.', ';']).replace("\n\n", " ");
            let terms = Term::all_in(&text);
            let [volume, reporter, page] = &terms[..] else { return None };
            let is_bare = text.starts_with(&format!("{} U", volume.text)) && text.ends_with(&page.text);
            let is_citation =
                is_number(volume) && ["us", "usc"].contains(&&*reporter.text) && is_number(page);
            (is_citation
                && is_bare
                && text.chars().all(|it| it.is_ascii_alphanumeric() || ". §".contains(it)))
            .then(|| (text, terms, run.to_vec()))
        };
        let (text, terms, chunks) =
            (3..=6).flat_map(|length| passage.windows(length)).filter(starts_with_digit).find_map(cited)?;
        let text = if random.random() { format!("\"{text}\"") } else { text };
        Some((Wording { text, required: vec![Chain::phrase(terms)], ..Wording::default() }, chunks))
    }

    fn quotation(&self, random: &mut Random, passage: &[Chunk]) -> Made {
        let run = passage[random.random_range(0..passage.len())..].get(..random.random_range(6..=15))?;
        Some((Wording::new(vec![Chain::phrase(self.words(run)?)], Vec::new(), Vec::new()), run.to_vec()))
    }
}
