//! The arithmetic of the legal ranking's first formula. Holds repeat it, so none of it may change.
//!
//! journal/legal-ranking.md says how its numbers were chosen. The system's logarithm differs between machines in its last
//! bit, so `libm` gives it.

use std::ops::RangeInclusive;

use tidemark_text::{CaseName, Query, Statistics};
use tidemark_wire::shard::{Case, Facts, Passages, ReadPassages};

use super::merge::{Ranked, best_first};

/// How many of a list's best hits have their passages read and can get votes, and how many of those vote.
pub const WEIGHED: usize = 50;
pub const VOTERS: usize = 12;

/// Added to the idf of a name's word, since even the commonest tells something in a title.
const LEAST_NAME_IDF: f64 = 1.5;
/// `Ry.` is rare, but tells no more than the `R.` and `Railway` that it also finds.
const MOST_GENERIC_IDF: f64 = 1.0;
/// A text of this many words is an opinion and no order, and more of them tell nothing.
const OPINION_WORDS: u32 = 2000;

/// The vectors' score has this many times the spread of the keyword score. It stands against the passages too.
const VECTOR_WEIGHT: f64 = 3.5;
/// The keyword score's spread counts as within these. So the vectors decide where the keyword scores tie, and cannot bury
/// the only filing that has a rare name.
const KEYWORD_SPREAD: RangeInclusive<f64> = 0.05..=0.15;

/// A hit whose passages were not read counts as having this share of the others' mean cover.
const UNREAD_COVER: f64 = 0.8;
const AGE_WEIGHT: f64 = 0.1;
/// A hit that is this much less relevant than another has 1/e of its standing.
const TEMPERATURE: f64 = 0.3;
const VOTE_WEIGHT: f64 = 0.5;

fn idf(statistics: &Statistics, term: usize) -> f64 {
    let with = statistics.frequencies[term];
    libm::log1p((statistics.documents.saturating_sub(with) as f64 + 0.5) / (with as f64 + 0.5))
}

/// How far a year lies behind the newest of several. It grows ever more slowly.
fn age(newest: Option<i16>, year: Option<i16>) -> Option<f64> {
    Some(libm::log1p(f64::from(newest? - year?) / 10.0))
}

/// Zero if there are no values.
fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}

fn standard_deviation(values: &[f64]) -> f64 {
    let middle = mean(values);
    mean(&Vec::from_iter(values.iter().map(|value| (value - middle) * (value - middle)))).sqrt()
}

/// The name with its words weighed by their rarity in texts. Words that the query excludes are left out.
pub fn weighed(name: &CaseName, query: &Query, statistics: &Statistics) -> Option<CaseName> {
    let mut name = name.clone();
    name.words.retain_mut(|word| {
        let term = query.terms().iter().position(|it| it.text == word.text && it.repeats > 0 && !it.root);
        let most = if word.spellings().count() > 1 { MOST_GENERIC_IDF } else { f64::MAX };
        word.weight =
            term.map_or(0, |term| (64.0 * (idf(statistics, term).min(most) + LEAST_NAME_IDF)) as u32);
        term.is_some()
    });
    (!name.words.is_empty()).then_some(name)
}

/// Puts the case that a name most likely means first: one with just that title, and of namesakes the long opinion and the recent one.
pub fn order_by_name(cases: &mut [Case]) {
    let newest = cases.iter().filter_map(|case| case.year).max();
    let fit = |Case { likeness, words, year, .. }: &Case| {
        let of_title = likeness.on_same_side + 0.3 * likeness.anywhere + 0.1 * likeness.of_title;
        let length = libm::log(f64::from(words.saturating_add(1).min(OPINION_WORDS)));
        f64::from(of_title) + 0.05 * (length - age(newest, *year).unwrap_or(0.0))
    };
    cases.sort_by(|a, b| b.likeness.sameness.cmp(&a.likeness.sameness).then(fit(b).total_cmp(&fit(a))));
}

/// Gives each hit a score from all its stages, and sorts them by it.
///
/// That is its BM25 as a share of the best. The token score, or else the dense one, is standardised and added.
pub fn blend(hits: &mut [Ranked], candidates: u32) {
    let of_stage = |score: fn(&Ranked) -> Option<f32>| {
        // A stage that was cut may have left a hit out that scores as much as its last. Otherwise it does not match.
        let is_cut = hits.iter().filter_map(score).count() >= candidates as usize;
        let least = hits.iter().filter_map(score).reduce(f32::min).filter(|_| is_cut).unwrap_or(0.0);
        Vec::from_iter(hits.iter().map(|hit| f64::from(score(hit).unwrap_or(least))))
    };
    let mut keyword = of_stage(|hit| hit.scores.keyword);
    let best = keyword.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
    keyword.iter_mut().for_each(|score| *score /= best);
    let vectors = match hits.iter().any(|hit| hit.scores.token.is_some()) {
        true => of_stage(|hit| hit.scores.token),
        false => of_stage(|hit| hit.scores.dense),
    };
    let middle = mean(&vectors);
    let spread = standard_deviation(&keyword).clamp(*KEYWORD_SPREAD.start(), *KEYWORD_SPREAD.end());
    let scale = Some(VECTOR_WEIGHT * spread / standard_deviation(&vectors)).filter(|it| it.is_finite());
    for ((hit, keyword), vectors) in hits.iter_mut().zip(keyword).zip(vectors) {
        // A model can miss a rare word altogether, so a score below the mean counts half.
        let lead = (vectors - middle).max((vectors - middle) / 2.0);
        hit.score = (keyword + scale.map_or(0.0, |scale| scale * lead)) as f32;
    }
    hits.sort_unstable_by(|a, b| best_first((a.score, a.key), (b.score, b.key)));
}

/// Turns blended scores into merits, in the same order.
pub fn as_merits(hits: &mut [Ranked]) {
    let best = hits.first().map_or(0.0, |hit| hit.score);
    let range = best - hits.last().map_or(0.0, |hit| hit.score.min(0.0));
    for hit in hits {
        hit.score = if range > 0.0 { 1.0 - (best - hit.score) / range } else { 1.0 };
    }
}

/// The words whose nearness counts, each with its share of their weight.
pub fn rarest_words(query: &Query, statistics: &Statistics) -> Vec<(String, f32)> {
    let words = query.terms().iter().enumerate().filter(|&(id, term)| {
        term.repeats > 0 && !term.root && !term.is_implied() && statistics.frequencies[id] > 0
    });
    let mut words =
        Vec::from_iter(words.filter_map(|(id, _)| Some((query.forms_of(id)?, idf(statistics, id)))));
    words.sort_by(|a, b| b.1.total_cmp(&a.1));
    words.truncate(ReadPassages::MOST_WORDS);
    let all: f64 = words.iter().map(|(_, idf)| idf).sum();
    words.into_iter().map(|(forms, idf)| (forms.join(" "), (idf / all) as f32)).collect()
}

/// Turns blended scores into merits, by the first hits' best passages and ages, and by which of them cite which.
///
/// A citation is a vote. It weighs more if the voter is relevant itself, and if the passage that cites has more of the query.
pub fn weigh_passages(hits: &mut [Ranked], facts: &[Facts], passages: &[Passages]) {
    let newest = facts.iter().filter_map(|facts| facts.year).max();
    let age_of = |facts: &Facts| age(newest, facts.year);
    let mean_age = mean(&Vec::from_iter(facts.iter().filter_map(age_of)));
    let covers = Vec::from_iter(passages.iter().map(|it| f64::from(it.best_cover)));
    let unread_cover = UNREAD_COVER * mean(&covers);
    let relevance = Vec::from_iter(hits.iter().enumerate().map(|(place, hit)| {
        let cover = covers.get(place).copied().unwrap_or(unread_cover);
        let age = facts.get(place).and_then(age_of).unwrap_or(mean_age);
        f64::from(hit.score) + cover - AGE_WEIGHT * age
    }));
    let best = relevance.iter().copied().fold(f64::MIN, f64::max);
    let own = Vec::from_iter(relevance.iter().map(|relevance| libm::exp((relevance - best) / TEMPERATURE)));
    let mut standings = own.clone();
    for (voter, passages) in passages.iter().enumerate() {
        for &(cited, cover) in &passages.cites {
            standings[usize::from(cited)] += VOTE_WEIGHT * own[voter] * f64::from(cover);
        }
    }
    let most = standings.iter().copied().fold(0.0, f64::max);
    for (hit, standing) in hits.iter_mut().zip(standings) {
        // The root keeps the merits of a long list from crowding near zero.
        hit.score = libm::pow(standing / most, TEMPERATURE) as f32;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_api::Scores;
    use tidemark_core::DocKey;
    use tidemark_text::Syntax;

    use super::*;

    fn hit(id: &str, keyword: Option<f32>, token: f32) -> Ranked {
        Ranked { scores: Scores { keyword, dense: None, token: Some(token) }, ..Ranked::of(DocKey::of(id)) }
    }

    #[test]
    fn the_only_filing_with_a_word_outranks_those_whose_vectors_are_nearer() {
        for others in [1, 4, 99] {
            let mut hits =
                Vec::from_iter((0..others).map(|n| hit(&n.to_string(), None, 0.8 + n as f32 / 500.0)));
            hits.push(hit("withers", Some(3.0), 0.8 - others as f32 / 1000.0));
            blend(&mut hits, 100);
            let has_word = |hit: &Ranked| f32::from(u8::from(hit.scores.keyword.is_some()));
            let read =
                hits.iter().take(WEIGHED).map(|hit| Passages { best_cover: has_word(hit), cites: vec![] });
            let passages = Vec::from_iter(read);
            weigh_passages(&mut hits, &[], &passages);
            let first = hits.iter().max_by(|a, b| a.score.total_cmp(&b.score)).unwrap();
            assert_eq!(first.key, DocKey::of("withers"), "among {others}");
        }
    }

    #[test]
    fn a_rare_abbreviation_weighs_less_than_a_party() {
        let text = "Erie Ry. v. Sealy";
        let query = Query::parse(text, Syntax::Legal).unwrap();
        let statistics = Statistics { documents: 1000, frequencies: vec![5; 4], ..Statistics::default() };
        let words = weighed(&CaseName::find(text).unwrap(), &query, &statistics).unwrap().words;
        assert!(2 * words[1].weight < words[2].weight);
    }

    /// Holds repeat these bits. Once they are released, a change takes a new level.
    #[test]
    fn the_first_formula_has_not_changed() {
        let mut hits = [
            hit("a", Some(9.0), 5.5),
            hit("b", Some(8.0), 5.75),
            hit("c", Some(4.0), 5.0),
            hit("d", None, 5.25),
        ];
        blend(&mut hits, 3);
        let facts = [Some(1990), None, Some(1950)].map(|year| Facts { year, ..Facts::default() });
        let passages = [(0.5, vec![(2, 0.5)]), (0.9, vec![(2, 0.75), (0, 0.3)]), (0.25, vec![])];
        weigh_passages(
            &mut hits,
            &facts,
            &passages.map(|(best_cover, cites)| Passages { best_cover, cites }),
        );
        assert_eq!(hits.map(|hit| hit.score), [1.0, 0.926_758_1, 0.819_589_56, 0.186_637_68]);
    }
}
