//! Scores every document by the published formulas, and works out the ranks that each may have.
//!
//! Scores have tolerances and a delete in flight may or may not apply, so there is more than one right
//! answer. Each document therefore gets a best and a worst rank: one whose worst rank makes the cut must be
//! a candidate, and one whose best rank misses it must not.

use std::collections::BTreeMap;

use tidemark_core::{Commits, Index, PerIndex};

use super::{
    Oracle,
    model::{Put, Sealed, Window},
};
use crate::{
    corpus::{Content, GAUGE_LENGTHS},
    history::{Doc, Query, Search},
};

/// For each unit vector of the query.
pub const VECTOR_TOLERANCE: f64 = 0.02;
const BM25_TOLERANCE: f64 = 1e-4;
/// Statistics from the gauges carry those scores' errors too.
const GAUGED_BM25_TOLERANCE: f64 = 1e-3;

/// The scores that are right.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub low: f64,
    pub high: f64,
}

impl Bounds {
    fn around(score: f64, error: f64) -> Self {
        Self { low: score - error, high: score + error }
    }

    pub fn contains(self, score: f32) -> bool {
        (self.low..=self.high).contains(&score.into())
    }
}

/// A document's place in one gathering stage. Ranks count from 1.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    pub score: Bounds,
    pub best: usize,
    pub worst: usize,
}

/// A document that all three views hold, that passes the filter, and that the search may have ranked.
pub struct Row<'a> {
    pub puts: PerIndex<&'a Put>,
    /// When the ranking was made.
    pub sealed_then: Sealed,
    /// When this page, or this repeat of the search, was answered.
    pub sealed_now: Sealed,
    /// None for the token index, for a stage that did not run, and where no word matches.
    pub standings: PerIndex<Option<Standing>>,
}

pub struct Ranking<'a> {
    pub rows: BTreeMap<Doc, Row<'a>>,
    tokens: Option<Vec<Vec<f32>>>,
}

impl Ranking<'_> {
    pub fn token_score(&self, row: &Row) -> Option<Bounds> {
        let query = self.tokens.as_ref()?;
        let document = &row.puts.token.content.tokens;
        let best =
            |wanted: &Vec<f32>| document.iter().map(|token| dot(wanted, token)).fold(f64::MIN, f64::max);
        Some(Bounds::around(query.iter().map(best).sum(), VECTOR_TOLERANCE * query.len() as f64))
    }

    /// `score` gives None for a document that the stage cannot find.
    fn rank(&mut self, stage: Index, takes_the_best: bool, score: impl Fn(&Content) -> Option<Bounds>) {
        let scored: Vec<_> =
            self.rows.values_mut().filter_map(|row| Some((score(&row.puts[stage].content)?, row))).collect();
        let certain = scored.iter().filter(|(_, row)| row.sealed_then == Sealed::No);
        let mut lows: Vec<_> = certain.map(|(score, _)| score.low).collect();
        let mut highs: Vec<_> = scored.iter().map(|(score, _)| score.high).collect();
        lows.sort_unstable_by(|a, b| b.total_cmp(a));
        highs.sort_unstable_by(|a, b| b.total_cmp(a));
        for (score, row) in scored {
            let (best, worst) = match takes_the_best {
                true => (
                    1 + lows.partition_point(|&low| low > score.high),
                    highs.partition_point(|&high| high >= score.low),
                ),
                false => (1, highs.len()),
            };
            row.standings[stage] = Some(Standing { score, best, worst });
        }
    }
}

fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>().into()
}

struct Bm25 {
    /// Each word of the query, with its inverse document frequency.
    words: Vec<(u8, f64)>,
    mean_length: f64,
    tolerance: f64,
}

impl Bm25 {
    fn score(&self, content: &Content) -> Bounds {
        let norm = 1.2 * (0.25 + 0.75 * content.words.len() as f64 / self.mean_length);
        let term = |&(word, idf): &(u8, f64)| {
            let tf = content.words.iter().filter(|&&other| other == word).count() as f64;
            idf * tf / (tf + norm)
        };
        let score: f64 = self.words.iter().map(term).sum();
        Bounds::around(score, score * self.tolerance)
    }
}

/// The number of documents and their mean length, from the gauges' scores. With tf = 1 and df = 2, the
/// reciprocal of a score is `(1.3 + 0.9 * length / mean_length) / idf`, a straight line in the length.
fn gauged_statistics(scores: [f32; 2]) -> (f64, f64) {
    let ([short, long], [first, second]) =
        (GAUGE_LENGTHS.map(|n| n as f64), scores.map(|s| 1.0 / f64::from(s)));
    let slope = (second - first) / (long - short);
    let idf = 1.3 / (first - slope * short);
    (2.5 * idf.exp() - 1.0, 0.9 / (idf * slope))
}

impl Oracle {
    /// None if a document's content is disputed.
    pub(super) fn ranking(
        &self,
        search: &Search,
        at: Commits,
        then: &Window,
        now: &Window,
    ) -> Option<Ranking<'_>> {
        let (query, corpus) = (&search.query, &self.header.corpus);
        let mut ranking = Ranking { rows: BTreeMap::new(), tokens: query.token_vectors(corpus) };
        let mut texts = Vec::new();
        for (doc, record) in self.model.current() {
            let Some(text) = &record.at(Index::Keyword, at.keyword).held else { continue };
            texts.push(&*text.content);
            let puts = record.held_by_all(at);
            if text.disputed || puts.is_some_and(|puts| puts.values().any(|put| put.disputed)) {
                return None;
            }
            let Some(puts) = puts.filter(|puts| wanted(query, doc, puts)) else { continue };
            let (sealed_then, sealed_now) = (record.any_sealed(&puts, then), record.any_sealed(&puts, now));
            if sealed_then != Sealed::Yes {
                ranking
                    .rows
                    .insert(doc, Row { puts, sealed_then, sealed_now, standings: PerIndex::default() });
            }
        }
        let bm25 = self.bm25(search, &texts);
        ranking.rank(Index::Keyword, true, |content| {
            let score =
                || bm25.as_ref().map_or(Bounds { low: 0.0, high: f64::MAX }, |bm25| bm25.score(content));
            content.words.iter().any(|word| query.words.contains(word)).then(score)
        });
        if let Some(vector) = query.dense_vector(corpus) {
            let score =
                |content: &Content| Some(Bounds::around(dot(&vector, &content.vector), VECTOR_TOLERANCE));
            ranking.rank(Index::Dense, query.exact, score);
        }
        Some(ranking)
    }

    /// None on a shared cluster if the gauges could not be read.
    fn bm25(&self, search: &Search, texts: &[&Content]) -> Option<Bm25> {
        let ((count, mean_length), tolerance) = if self.header.alone {
            let length: usize = texts.iter().map(|text| text.words.len()).sum();
            ((texts.len() as f64, length as f64 / texts.len() as f64), BM25_TOLERANCE)
        } else {
            (gauged_statistics(search.gauges?), GAUGED_BM25_TOLERANCE)
        };
        let weighted = |&word: &u8| {
            let df = texts.iter().filter(|text| text.words.contains(&word)).count() as f64;
            (word, (1.0 + (count - df + 0.5) / (df + 0.5)).ln())
        };
        Some(Bm25 { words: search.query.words.iter().map(weighted).collect(), mean_length, tolerance })
    }
}

fn wanted(query: &Query, doc: Doc, puts: &PerIndex<&Put>) -> bool {
    query.admits(doc, &puts.keyword.content)
        && (!query.same_revision || puts.values().all(|put| put.revision == puts.keyword.revision))
}
