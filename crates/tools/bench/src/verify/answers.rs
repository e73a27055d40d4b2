//! Compares one answer with the truth at its commits.

use std::{
    collections::{BTreeSet, HashSet},
    ops::AddAssign,
};

use serde::Serialize;
use serde_json::Value;
use tidemark_api::{Hit, SearchRequest, SearchResponse, tokens_as_stored};
use tidemark_core::{DocKey, Index, Revision, TokenBits};
use tidemark_workload::{Block, Corpus, Version, document_id, document_number};

use super::{
    brute_force::{Candidate, Job, Truth, dot},
    history::{History, View},
    reading::{Meaning, Reading, Terms},
    ties::{self, Candidacy, Contender, DENSE_ROUNDING, Scored, TOKEN_ROUNDING},
};
use crate::{
    ledger::LEDGER_ID,
    plan::Seconds,
    record::Findings,
    requests::{CANDIDATES, Kind},
};

/// The promised bounds: relative for keyword scores, and for each unit query vector otherwise.
const KEYWORD_TOLERANCE: f64 = 1e-4;
const VECTOR_TOLERANCE: f64 = 0.02;
/// A neighbour is fresh if its vector was written this shortly before the pinned commit.
const FRESH_FOR: Seconds = 30.0;
const PAGE: usize = SearchRequest::DEFAULT_LIMIT as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Share {
    pub found: usize,
    pub of: usize,
}

impl Share {
    fn count(outcomes: impl Iterator<Item = bool>) -> Self {
        outcomes.fold(Self::default(), |share, found| Self {
            found: share.found + usize::from(found),
            of: share.of + 1,
        })
    }

    pub fn value(self) -> Option<f64> {
        (self.of > 0).then(|| self.found as f64 / self.of as f64)
    }
}

impl AddAssign for Share {
    fn add_assign(&mut self, other: Self) {
        *self = Self { found: self.found + other.found, of: self.of + other.of };
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Quality {
    /// Counts whole lists; the others count hits.
    pub keyword_exact: Share,
    pub recall_unfiltered: Share,
    pub recall_filtered: Share,
    /// For queries made from a document that had just been written.
    pub recall_fresh_queries: Share,
    /// Among the true neighbours that had just been written.
    pub recall_fresh_neighbours: Share,
    pub top_ten_overlap: Share,
}

impl Quality {
    pub fn named(&mut self) -> [(&'static str, &mut Share); 6] {
        [
            ("keyword top 100 exact", &mut self.keyword_exact),
            ("dense recall@100, unfiltered", &mut self.recall_unfiltered),
            ("dense recall@100, filtered", &mut self.recall_filtered),
            ("dense recall@100, fresh queries", &mut self.recall_fresh_queries),
            ("dense recall@100, fresh neighbours", &mut self.recall_fresh_neighbours),
            ("top 10 overlap with exact floats", &mut self.top_ten_overlap),
        ]
    }

    /// Over all the searches that asked for the dense stage's candidates.
    pub fn recall(&self) -> Share {
        let mut all = self.recall_unfiltered;
        all += self.recall_filtered;
        all += self.recall_fresh_queries;
        all
    }

    pub fn merge(&mut self, other: &Self) {
        for ((_, share), (_, other)) in self.named().into_iter().zip({ *other }.named()) {
            *share += *other;
        }
    }
}

struct Judge<'a> {
    corpus: &'a Corpus,
    token_bits: TokenBits,
    history: &'a History<'a>,
    job: &'a Job,
    truth: &'a Truth,
    terms: Terms,
    meaning: Meaning,
    violations: Findings,
    top_ten_misses: Findings,
}

pub struct Judgement {
    pub quality: Quality,
    pub violations: Findings,
    /// The exact pipeline's hits that the page lacks, by the likeliest reason.
    pub top_ten_misses: Findings,
}

pub fn judge(
    corpus: &Corpus,
    token_bits: TokenBits,
    history: &History,
    job: &Job,
    truth: &Truth,
    pages: &[SearchResponse],
) -> Judgement {
    let mut terms = Terms::default();
    let meaning = terms.add(&job.query.wording);
    let (violations, top_ten_misses) = Default::default();
    let mut judge =
        Judge { corpus, token_bits, history, job, truth, terms, meaning, violations, top_ten_misses };
    for page in pages {
        page.hits
            .iter()
            .filter(|hit| hit.id != LEDGER_ID)
            .for_each(|hit| judge.check_hit(hit, View::of(&page.stages)));
    }
    let quality = match job.question.kind {
        Kind::Pipeline => judge.pipeline(pages),
        Kind::Keyword => judge.keyword_stage(&pages[0].hits),
        Kind::Dense | Kind::DenseFiltered | Kind::DenseFresh => judge.dense_stage(&pages[0]),
    };
    Judgement { quality, violations: judge.violations, top_ten_misses: judge.top_ten_misses }
}

fn documents<'a>(hits: impl IntoIterator<Item = &'a Hit>) -> HashSet<u64> {
    hits.into_iter().filter_map(|hit| document_number(&hit.id)).collect()
}

fn keyword_scores_agree(reported: f32, exact: f64) -> bool {
    (f64::from(reported) - exact).abs() <= KEYWORD_TOLERANCE * exact
}

impl Judge<'_> {
    fn require(&mut self, holds: bool, problem: &str, detail: impl FnOnce() -> String) {
        if !holds {
            let Job { question, view, query } = self.job;
            let example = format!(
                "{} for {:?} ({question:?}) at {}, deletes through {}",
                detail(),
                query.wording.text,
                view.at,
                view.seals
            );
            self.violations.add(problem, example);
        }
    }

    fn check_hit(&mut self, hit: &Hit, view: View) {
        let (query, id) = (&self.job.query, &hit.id);
        let document = document_number(id).unwrap_or(u64::MAX);
        let held = self.history.eligible(document, view);
        let problem = if held.is_some() { "a hit has the wrong revisions" } else { "a hit is not eligible" };
        self.require(held == Some(hit.revisions), problem, || {
            format!("{id} has {:?}, not {held:?},", hit.revisions)
        });

        let versions = hit.revisions.map(|&revision| Version { document, revision });
        let (mut text, fields) = (Reading::default(), self.corpus.fields(versions.keyword));
        self.terms.read(&self.corpus.text(versions.keyword), &mut text);
        let parsed = |json: &str| serde_json::from_str::<Value>(json).ok();
        self.require(
            parsed(hit.fields.json()) == parsed(&fields.json()),
            "a hit has the wrong fields",
            || id.clone(),
        );
        let admitted = self.meaning.admits(&text)
            && query.restriction.as_ref().is_none_or(|filter| filter.admits(fields));
        self.require(admitted, "a hit fails the filter or the phrase", || id.clone());
        self.require(hit.snippet.is_some() == query.snippets, "a snippet is missing or unasked for", || {
            id.clone()
        });

        let reported = hit.scores;
        let (ordering, gathered) = match self.job.question.kind {
            Kind::Pipeline => (reported.token, reported.keyword.or(reported.dense)),
            Kind::Keyword => (reported.keyword, reported.keyword),
            // Two stages are fused by rank.
            _ if self.job.has_text() => (Some(hit.score), reported.keyword.or(reported.dense)),
            _ => (reported.dense, reported.dense),
        };
        self.require(
            ordering == Some(hit.score) && gathered.is_some(),
            "a hit lacks a stage's score",
            || id.clone(),
        );
        for (index, score) in reported.iter().filter_map(|(index, score)| Some((index, (*score)?))) {
            let within = |exact: f64, vectors: usize| {
                (exact, (f64::from(score) - exact).abs() <= VECTOR_TOLERANCE * vectors as f64)
            };
            let (exact, close) = match index {
                Index::Keyword if !self.job.has_text() => (0.0, false),
                Index::Keyword => {
                    let exact = self.truth.bm25.score(&self.meaning, &text);
                    (exact, keyword_scores_agree(score, exact))
                }
                Index::Dense => within(self.dense_score(versions.dense), 1),
                Index::Token => within(self.token_score(versions.token), self.query_vectors()),
            };
            self.require(close, &format!("a {index} score is wrong"), || {
                format!("{id} scores {score}, not {exact},")
            });
        }
    }

    fn query_vectors(&self) -> usize {
        self.job.query.tokens.len() / self.corpus.shape().token_dims
    }

    fn dense_score(&self, version: Version) -> f64 {
        dot(&self.job.query.vector, &self.corpus.vector(version))
    }

    /// The eligible hits, with the true scores of the versions that `index` holds.
    fn rescore(&self, hits: &[Hit], index: Index, score: fn(&Self, Version) -> f64) -> Vec<Scored> {
        let scored = |hit: &Hit| {
            let document = document_number(&hit.id)?;
            let revision = self.history.eligible(document, self.job.view)?[index];
            Some((score(self, Version { document, revision }), document))
        };
        hits.iter().filter_map(scored).collect()
    }

    fn token_score(&self, version: Version) -> f64 {
        let dims = self.corpus.shape().token_dims;
        let rows = tokens_as_stored(self.token_bits, &self.corpus.tokens(version), dims);
        let best = |query| rows.chunks(dims).map(|row| dot(query, row)).fold(f64::MIN, f64::max);
        self.job.query.tokens.chunks(dims).map(best).sum()
    }

    fn held(&self, index: Index, document: u64) -> Revision {
        self.history.eligible(document, self.job.view).expect("a true candidate is eligible")[index]
    }

    fn require_full(&mut self, hits: &[Hit], expected: usize) {
        let distinct = hits.iter().map(|hit| &hit.id).collect::<HashSet<_>>().len();
        self.require(distinct == hits.len(), "a hit repeats", String::new);
        self.require(hits.len() >= expected, "a hit list is short", || {
            format!("{} hits, not {expected},", hits.len())
        });
    }

    /// Each hit's own score has been checked, so equal scores rank by rank make an exact list, whatever the ties.
    fn keyword_stage(&mut self, hits: &[Hit]) -> Quality {
        let best = &self.truth.keyword;
        self.require_full(hits, best.len());
        let difference =
            hits.iter().zip(best).find(|(hit, best)| !keyword_scores_agree(hit.score, best.score));
        self.require(difference.is_none(), "keyword candidates are not the best", || {
            difference.map_or(String::new(), |(hit, best)| format!("{} stands in place of {best:?}", hit.id))
        });
        let exact = self.violations.total() == 0 && hits.len() == best.len();
        Quality { keyword_exact: Share::count([exact].into_iter()), ..Default::default() }
    }

    fn dense_stage(&mut self, page: &SearchResponse) -> Quality {
        let hits: Vec<Hit> = page.hits.iter().filter(|hit| hit.scores.dense.is_some()).cloned().collect();
        let best = &self.truth.dense;
        self.require_full(&hits, best.len());
        let found = ties::found(
            &Vec::from_iter(best.iter().map(|best| (best.score, best.document))),
            &self.rescore(&hits, Index::Dense, Self::dense_score),
            |hit, missed| (hit.0 - missed.0).abs() <= DENSE_ROUNDING,
        );
        let fresh_since = self.history.plan.time_of(page.stages.dense.commit_time) - FRESH_FOR;
        let is_fresh = |candidate: &&Candidate| {
            let block = Block::of(self.held(Index::Dense, candidate.document));
            block
                .and_then(|block| self.history.batch(Index::Dense, block))
                .is_some_and(|batch| batch.commit_time > fresh_since)
        };
        let is_found = |candidate: &Candidate| found.contains(&candidate.document);
        let recall_fresh_neighbours = Share::count(best.iter().filter(is_fresh).map(is_found));
        let mut quality = Quality { recall_fresh_neighbours, ..Default::default() };
        *match self.job.question.kind {
            Kind::DenseFiltered => &mut quality.recall_filtered,
            Kind::DenseFresh => &mut quality.recall_fresh_queries,
            _ => &mut quality.recall_unfiltered,
        } = Share::count(best.iter().map(is_found));
        quality
    }

    fn pipeline(&mut self, pages: &[SearchResponse]) -> Quality {
        let Truth { keyword, dense, .. } = self.truth;
        let united: BTreeSet<u64> = keyword.iter().chain(dense).map(|best| best.document).collect();
        self.require_full(&pages[0].hits, united.len().min(PAGE));
        self.check_keyword_candidates(pages);
        let score =
            |document| self.token_score(Version { document, revision: self.held(Index::Token, document) });
        let mut ranking: Vec<Scored> = united.iter().map(|&document| (score(document), document)).collect();
        // Near-duplicates have the same token vectors, so ties are common, and the cluster orders them by key.
        let key = |document| DocKey::of(&document_id(document));
        ranking.sort_by(|a, b| b.0.total_cmp(&a.0).then_with(|| key(a.1).cmp(&key(b.1))));
        let best = &ranking[..ranking.len().min(PAGE)];
        let hits = self.rescore(&pages[0].hits, Index::Token, Self::token_score);
        let rounding = TOKEN_ROUNDING * self.query_vectors() as f64;
        let stands_in = |hit, missed| self.contender(hit).may_displace(self.contender(missed), rounding);
        let found = ties::found(best, &hits, stands_in);
        let missed = Vec::from_iter(best.iter().copied().filter(|(_, document)| !found.contains(document)));
        self.explain_misses(&missed, &ranking, &documents(&pages[0].hits));
        Quality { top_ten_overlap: Share { found: found.len(), of: best.len() }, ..Default::default() }
    }

    fn contender(&self, (score, document): Scored) -> Contender {
        let Truth { keyword, dense, .. } = self.truth;
        let is_in = |list: &[Candidate]| list.iter().any(|it| it.document == document);
        let own = self.dense_score(Version { document, revision: self.held(Index::Dense, document) });
        let is_at_cut =
            dense.get(CANDIDATES - 1).is_some_and(|last| (own - last.score).abs() <= DENSE_ROUNDING);
        let candidacy = match (is_in(keyword), is_in(dense), is_at_cut) {
            (true, _, _) | (_, true, false) => Candidacy::Certain,
            (false, _, true) => Candidacy::ByRounding,
            (false, false, false) => Candidacy::Impossible,
        };
        Contender { score, key: DocKey::of(&document_id(document)), candidacy }
    }

    /// Takes the exact pipeline's token scores and documents, best first: those that the page lacks, and all.
    fn explain_misses(&mut self, missed: &[Scored], ranking: &[Scored], found: &HashSet<u64>) {
        let Job { question, query, .. } = self.job;
        let start = String::from_iter(query.wording.text.chars().take(60));
        let last_hit = ranking.iter().rposition(|(_, document)| found.contains(document));
        for &(score, document) in missed {
            let place = ranking.iter().position(|&(_, other)| other == document);
            let lead = score - last_hit.map_or(score, |last| ranking[last].0);
            let rank_in = |list: &[Candidate]| Some(list.iter().position(|it| it.document == document)? + 1);
            let ranks = [rank_in(&self.truth.keyword), rank_in(&self.truth.dense)];
            let reason = match ranks {
                _ if place > last_hit => "a document that is no exact candidate took its place",
                [None, _] => "the dense stage missed it",
                [Some(_), _] => "it ties with the last keyword candidate, or rounding was unusual",
            };
            let example = format!(
                "one of {} for {start:?} ({} {}): keyword and dense ranks {ranks:?}, {lead:.6} ahead of the last hit",
                missed.len(),
                query.kind,
                question.number
            );
            self.top_ten_misses.add(reason, example);
        }
    }

    /// No hit comes from below the keyword cut, and no candidate above it is skipped unless it was sealed.
    fn check_keyword_candidates(&mut self, pages: &[SearchResponse]) {
        let cut = self.truth.keyword.get(CANDIDATES - 1).map_or(0.0, |last| last.score);
        let hits = || pages.iter().flat_map(|page| &page.hits);
        for hit in hits() {
            let below =
                hit.scores.keyword.is_some_and(|score| f64::from(score) < cut * (1.0 - KEYWORD_TOLERANCE));
            self.require(!below, "keyword candidates are not the best", || hit.id.clone());
        }
        let (found, last_page) = (documents(hits()), &pages[pages.len() - 1]);
        let error = VECTOR_TOLERANCE * self.query_vectors() as f64;
        let reached =
            last_page.cursor.as_ref().and(hits().last()).map_or(f64::MIN, |hit| f64::from(hit.score) + error);
        for best in self.truth.keyword.iter().filter(|best| best.score > cut * (1.0 + KEYWORD_TOLERANCE)) {
            let Some(held) = self.history.eligible(best.document, View::of(&last_page.stages)) else {
                continue;
            };
            let due = self.token_score(Version { document: best.document, revision: held.token }) > reached;
            self.require(!due || found.contains(&best.document), "a candidate is skipped", || {
                format!("{best:?}")
            });
        }
    }
}
