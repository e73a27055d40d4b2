//! Turns the partitions' lists into one ranking.
//!
//! Ids hash evenly over partitions, so each holds about its share of the best documents, and is first
//! asked for little more than that. An [`Inquiry`](tidemark_wire::shard::Inquiry) asks again where
//! that was too little, so the result never depends on the depth.
//!
//! Ties are the exception: they fall in the order of keys, which also choose the partition, so tied winners
//! crowd into the first ones. A list therefore goes on past the depth while its scores tie.

use tidemark_api::{Reason, Scores};
use tidemark_core::{DocKey, PerIndex};
pub(super) use tidemark_wire::shard::best_first;
use tidemark_wire::shard::{Candidate, Gathered, StageList};

/// The constant of reciprocal rank fusion.
const FUSION_K: f64 = 60.0;

/// How many standard deviations above its share a partition is asked for. At 3.5, about one search in 200
/// over 8 partitions asks again.
const DEPTH_MARGIN: f64 = 3.5;

/// Standard deviations of margin for the hits that come with the candidates. About one page in twenty lacks one, and fetches it.
const HITS_MARGIN: f64 = 1.8;

/// How many candidates to ask of each partition at first.
pub fn first_depth(candidates: u32, partitions: u16) -> u32 {
    let chance = 1.0 / f64::from(partitions);
    let share = f64::from(candidates) * chance;
    let depth = share + DEPTH_MARGIN * (share * (1.0 - chance)).sqrt() + 2.0;
    (depth.ceil() as u32).min(candidates)
}

/// How many of the best of a partition's `depth` candidates nearly always include all that it gives to a page of
/// `limit`. The partition can't tell which of them fall outside the cluster-wide cut.
pub fn likely_hits(limit: usize, depth: u32, candidates: u32) -> u8 {
    let share = f64::from(depth) / f64::from(candidates);
    let expected = limit as f64 * share;
    let margin = if depth < candidates { HITS_MARGIN * expected.sqrt() } else { 0.0 };
    (expected + margin).ceil() as u8
}

/// What orders the hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Token,
    Fusion,
    /// Only one gathering stage ran.
    Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ranked {
    pub key: DocKey,
    pub score: f32,
    pub scores: Scores,
    pub reason: Option<Reason>,
}

impl Ranked {
    /// With no scores.
    pub fn of(key: DocKey) -> Self {
        Self { key, score: 0.0, scores: Scores::default(), reason: None }
    }
}

/// A number that is lower for a higher score. Adding zero makes the two zeros equal.
fn falling(score: f32) -> u32 {
    let bits = (score + 0.0).to_bits();
    if bits >> 31 == 0 { !bits ^ (1 << 31) } else { bits }
}

fn place(candidate: &Candidate) -> (f32, DocKey) {
    (candidate.score, candidate.key)
}

fn stages(reply: &Gathered) -> [&StageList; 2] {
    [&reply.keyword, &reply.dense]
}

/// The cluster-wide candidates of the keyword and the dense stage, best first.
pub struct Merged {
    stages: [Vec<Candidate>; 2],
    candidates: usize,
}

impl Merged {
    pub fn of(replies: &[Gathered], candidates: u32) -> Self {
        let candidates = candidates as usize;
        let stages = [0, 1].map(|stage| {
            let lists: Vec<_> = replies.iter().map(|reply| &stages(reply)[stage].candidates[..]).collect();
            let mut best = lists.concat();
            // This sort finds that each partition's list is in order, and only merges them.
            best.sort_by(|a, b| best_first(place(a), place(b)));
            best.truncate(candidates);
            best
        });
        Self { stages, candidates }
    }

    /// Those of all the candidates, in order.
    pub fn keys(&self) -> Vec<DocKey> {
        let mut keys = Vec::from_iter(self.stages.iter().flatten().map(|it| it.key));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub fn set_token_scores(&mut self, score_of: impl Fn(DocKey) -> f32) {
        self.stages.iter_mut().flatten().for_each(|it| it.token_score = score_of(it.key));
    }

    /// Whether a stage has all the candidates that it may put forward, so that more documents may match.
    pub fn is_cut(&self) -> bool {
        self.stages.iter().any(|best| best.len() == self.candidates)
    }

    /// For each index, the documents that would be candidates if it held those that it lacks.
    pub fn left_out(&self, replies: &[Gathered]) -> PerIndex<Vec<DocKey>> {
        PerIndex::from_fn(|index| {
            let mut keys = Vec::new();
            for (stage, best) in self.stages.iter().enumerate() {
                let mut lacking: Vec<_> = (replies.iter().flat_map(|reply| &stages(reply)[stage].left_out))
                    .filter(|document| document.lacking[index])
                    .map(|document| (document.score, document.key))
                    .collect();
                lacking.sort_unstable_by(|&a, &b| best_first(a, b));
                let within_cut = lacking.iter().enumerate().take_while(|&(ahead, &document)| {
                    ahead + best.partition_point(|other| best_first(place(other), document).is_lt())
                        < self.candidates
                });
                keys.extend(within_cut.map(|(_, document)| document.1));
            }
            keys.sort_unstable();
            keys.dedup();
            keys
        })
    }

    /// The union of the stages' candidates, in the order of the hits.
    pub fn rank(&self, order: Order) -> Vec<Ranked> {
        let mut entries = Vec::with_capacity(self.stages.iter().map(Vec::len).sum());
        for (stage, best) in self.stages.iter().enumerate() {
            entries.extend(
                best.iter()
                    .zip(1u16..)
                    .map(|(it, rank)| (u128::from_be_bytes(it.key.0), stage as u8, rank, it)),
            );
        }
        entries.sort_unstable_by_key(|&(key, ..)| key);
        let mut ranking = Vec::with_capacity(entries.len());
        ranking.extend(entries.chunk_by(|a, b| a.0 == b.0).map(|found| {
            let candidate = found[0].3;
            let score_in = |stage| found.iter().find(|entry| entry.1 == stage).map(|entry| entry.3.score);
            let token = (order == Order::Token).then_some(candidate.token_score);
            let score = match order {
                Order::Token => candidate.token_score,
                Order::Fusion => {
                    found.iter().map(|&(_, _, rank, _)| 1.0 / (FUSION_K + f64::from(rank))).sum::<f64>()
                        as f32
                }
                Order::Stage => candidate.score,
            };
            Ranked {
                key: candidate.key,
                score,
                scores: Scores { keyword: score_in(0), dense: score_in(1), token },
                reason: None,
            }
        }));
        // It is in the order of keys, which this sort keeps among equal scores.
        ranking.sort_by_cached_key(|ranked| falling(ranked.score));
        ranking
    }
}

#[cfg(test)]
mod tests;
