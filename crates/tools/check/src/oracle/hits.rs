//! Judges a search's hits: which they are, their scores, their order, and that none is left out.

use tidemark_api::{Hit, SearchResponse};
use tidemark_core::Index;

use super::{
    Oracle, Verdict,
    answers::{deletes_through, window},
    model::{Sealed, Window},
    ranking::{Ranking, Row},
    require,
};
use crate::{
    Promise,
    history::{Doc, Earlier, Query, Search, SearchKind},
};

const GATHERING: [Index; 2] = [Index::Keyword, Index::Dense];
const FUSION_TOLERANCE: f64 = 1e-7;

fn fused(rank: usize) -> f64 {
    1.0 / (60 + rank) as f64
}

fn is_fused(query: &Query) -> bool {
    query.tokens.is_none() && query.vector.is_some() && !query.words.is_empty()
}

fn earlier_window(earlier: &Earlier) -> Window {
    Window {
        sent: earlier.sent,
        received: earlier.received,
        deletes_through: earlier.deletes_through.merge(earlier.at),
    }
}

/// One page, with all that is needed to judge it.
struct Page<'a> {
    query: &'a Query,
    answer: &'a SearchResponse,
    /// The hits of the pages before it.
    before: Option<&'a [Hit]>,
    ranking: Ranking<'a>,
}

impl Oracle {
    pub(super) fn judge_search(&mut self, search: &Search, answer: &SearchResponse) -> Option<Verdict> {
        let (at, now) = (answer.at(), window(&search.call, deletes_through(&answer.stages)));
        let (then, before) = match &search.kind {
            SearchKind::Page(earlier) => (earlier_window(earlier), Some(&earlier.hits[..])),
            _ => (now, None),
        };
        let page =
            Page { query: &search.query, answer, before, ranking: self.ranking(search, at, &then, &now)? };
        let mut verdict = self.judge_page(&page, &now);
        if let SearchKind::Repeat { original, .. } = &search.kind {
            let as_it_was = self.ranking(search, at, &earlier_window(original), &now)?;
            verdict = verdict.and_then(|()| judge_repeat(&search.query, &as_it_was, original, answer));
        }
        let verdict = verdict.and_then(|()| self.judge_ties(&answer.hits));
        Some(verdict.map_err(|(promise, evidence)| {
            (promise, format!("{evidence}; the search was {:?}", search.query))
        }))
    }

    fn judge_page(&self, page: &Page, now: &Window) -> Verdict {
        let at = page.answer.at();
        let mut shown: Vec<_> =
            page.before.into_iter().flatten().filter_map(|hit| self.header.corpus.doc(&hit.id)).collect();
        for hit in &page.answer.hits {
            let Some(doc) = self.header.corpus.doc(&hit.id) else {
                let hint = if self.header.alone { "; if others use the cluster, pass --shared" } else { "" };
                return Err((
                    Promise::Intersection,
                    format!("{:?} is not a document of this run{hint}", hit.id),
                ));
            };
            self.judge_shown(doc, hit.revisions, &hit.fields, at, now)?;
            let Some(row) = page.ranking.rows.get(&doc) else {
                return Err((Promise::Intersection, format!("{doc} does not pass the filter at {at}")));
            };
            require!(!shown.contains(&doc), Repeatable, "{doc} is in the ranking twice at {at}");
            shown.push(doc);
            page.judge_scores(doc, row, hit)?;
        }
        for (doc, hit) in shown[shown.len() - page.answer.hits.len()..].iter().zip(&page.answer.hits) {
            page.judge_candidacy(*doc, hit)?;
        }
        page.judge_length()?;
        page.judge_absent(&shown)?;
        self.judge_left_out(page, now)?;
        self.judge_stages(&page.answer.stages, page.query.tolerate_missing, now)
    }

    /// Others' documents might be counted too, so this needs a cluster of its own.
    fn judge_left_out(&self, page: &Page, now: &Window) -> Verdict {
        for (index, stage) in
            page.answer.stages.iter().filter(|(_, stage)| self.header.alone && stage.left_out != Some(0))
        {
            let countable = self.model.current().filter(|(_, record)| {
                let held = record.at(index, stage.commit).held.as_ref();
                let is_behind = |revision| {
                    let mut stages = page.answer.stages.iter();
                    stages.any(|(other, stage)| {
                        record
                            .at(other, stage.commit)
                            .held
                            .as_ref()
                            .is_some_and(|put| put.revision > revision)
                    })
                };
                held.is_none_or(|put| {
                    record.sealed(put.revision, now) != Sealed::No
                        || page.query.same_revision && is_behind(put.revision)
                }) && record.may_be_counted(now)
            });
            let (reported, countable) =
                (stage.left_out.map_or(usize::MAX, |count| count as usize), countable.count());
            require!(
                reported <= countable,
                Sealed,
                "{index} commit {} left out {reported}, but lacks only {countable} unsealed documents",
                stage.commit
            );
        }
        Ok(())
    }

    fn judge_ties(&mut self, hits: &[Hit]) -> Verdict {
        for pair in hits.windows(2).filter(|pair| pair[0].score == pair[1].score) {
            let doc = |hit: &Hit| self.header.corpus.doc(&hit.id).expect("the hits are the run's own");
            let (first, second) = (doc(&pair[0]), doc(&pair[1]));
            require!(
                !self.ties.contains(&(second, first)),
                Repeatable,
                "{first} and {second} have tied in both orders"
            );
            self.ties.insert((first, second));
        }
        Ok(())
    }
}

impl Page<'_> {
    fn hits_so_far(&self) -> impl Iterator<Item = &Hit> {
        self.before.into_iter().flatten().chain(&self.answer.hits)
    }

    fn judge_scores(&self, doc: Doc, row: &Row, hit: &Hit) -> Verdict {
        let at = self.answer.at();
        let mut expected = row.standings.map(|standing| standing.map(|standing| standing.score));
        expected.token = self.ranking.token_score(row);
        for (stage, &score) in hit.scores.iter() {
            let right = match (score, expected[stage]) {
                (Some(score), Some(bounds)) => bounds.contains(score),
                (Some(_), None) => false,
                (None, bounds) => stage != Index::Token || bounds.is_none(),
            };
            require!(
                right,
                OneCommit,
                "{doc} has the {stage} score {score:?} at {at}, not within {:?}",
                expected[stage]
            );
        }
        let ordering = hit.scores.token.or(hit.scores.keyword).or(hit.scores.dense);
        require!(
            is_fused(self.query) || Some(hit.score) == ordering,
            OneCommit,
            "{doc} is ordered by {}, but has {:?}",
            hit.score,
            hit.scores
        );
        Ok(())
    }

    fn judge_candidacy(&self, doc: Doc, hit: &Hit) -> Verdict {
        let (at, cut, row) = (self.answer.at(), self.query.candidates, &self.ranking.rows[&doc]);
        // What each stage may add to a fused score.
        let mut shares = [vec![0.0], vec![0.0]];
        for (stage, shares) in GATHERING.into_iter().zip(&mut shares) {
            let Some(standing) = row.standings[stage] else { continue };
            if hit.scores[stage].is_some() {
                require!(
                    standing.best <= cut,
                    Full,
                    "{doc} is a {stage} candidate at {at}, with a rank of {} at best",
                    standing.best
                );
                *shares = (standing.best..=standing.worst.min(cut))
                    .filter(|_| is_fused(self.query))
                    .map(fused)
                    .collect();
            } else {
                require!(
                    standing.worst > cut,
                    Full,
                    "{doc} is no {stage} candidate at {at}, with a rank of {} at worst",
                    standing.worst
                );
            }
        }
        require!(
            GATHERING.iter().any(|&stage| hit.scores[stage].is_some()),
            Full,
            "no stage put {doc} forward at {at}"
        );
        let is_sum =
            |a: &f64| shares[1].iter().any(|b| (a + b - f64::from(hit.score)).abs() <= FUSION_TOLERANCE);
        require!(
            !is_fused(self.query) || shares[0].iter().any(is_sum),
            Full,
            "{doc} has the fused score {} at {at}, which fits no ranks within {:?}",
            hit.score,
            row.standings
        );
        Ok(())
    }

    fn judge_length(&self) -> Verdict {
        let (at, hits, cut) = (self.answer.at(), &self.answer.hits, self.query.candidates);
        require!(hits.len() <= self.query.limit, Full, "there are {} hits at {at}", hits.len());
        require!(
            self.hits_so_far().is_sorted_by(|a, b| a.score >= b.score),
            Full,
            "the hits at {at} are out of order"
        );
        for stage in GATHERING {
            let rows = || self.ranking.rows.values().filter(|row| row.standings[stage].is_some());
            let due = rows().filter(|row| row.sealed_then == Sealed::No).count().min(cut);
            let removed =
                self.before.map_or(0, |_| rows().filter(|row| row.sealed_now != Sealed::No).count());
            let found = self.hits_so_far().filter(|hit| hit.scores[stage].is_some()).count();
            require!(
                found <= cut && (self.answer.cursor.is_some() || found + removed >= due),
                Full,
                "the {stage} stage put forward {found} candidates at {at}, where {due} were due"
            );
            require!(
                self.before.is_some() || hits.len() >= due.min(self.query.limit),
                Full,
                "there are {} hits at {at}, though the {stage} stage has {due} candidates",
                hits.len()
            );
        }
        Ok(())
    }

    /// A certain candidate that has not been shown must belong on a later page.
    fn judge_absent(&self, shown: &[Doc]) -> Verdict {
        let last = self.hits_so_far().last().map_or(f64::MAX, |hit| hit.score.into());
        let showable = |row: &Row| row.sealed_then == Sealed::No && row.sealed_now == Sealed::No;
        for (doc, row) in self.ranking.rows.iter().filter(|(doc, row)| showable(row) && !shown.contains(doc))
        {
            let certain = || {
                row.standings.values().flatten().filter(|standing| standing.worst <= self.query.candidates)
            };
            let Some(standing) = certain().next() else { continue };
            let least = match self.ranking.token_score(row) {
                Some(score) => score.low,
                None if is_fused(self.query) => {
                    certain().map(|standing| fused(standing.worst)).sum::<f64>() - FUSION_TOLERANCE
                }
                None => standing.score.low,
            };
            require!(
                self.answer.cursor.is_some() && least <= last,
                Full,
                "{doc} is left out at {}, though it is a candidate and scores at least {least}",
                self.answer.at()
            );
        }
        Ok(())
    }
}

/// Unless a possible candidate may have been sealed in between, the hits are the same to the bit. If one
/// may, the stages' scores still are.
fn judge_repeat(query: &Query, as_it_was: &Ranking, original: &Earlier, answer: &SearchResponse) -> Verdict {
    let disturbs = |row: &Row| {
        row.sealed_now != Sealed::No
            && row.standings.values().flatten().any(|standing| standing.best <= query.candidates)
    };
    let at = original.at;
    if !as_it_was.rows.values().any(disturbs) {
        let brief = |hits: &[Hit]| hits.iter().map(|hit| (hit.id.clone(), hit.score)).collect::<Vec<_>>();
        require!(
            answer.hits == original.hits,
            Repeatable,
            "the hits at {at} were {:?}, and now are {:?}",
            brief(&original.hits),
            brief(&answer.hits)
        );
    }
    for hit in &answer.hits {
        let Some(first) = original.hits.iter().find(|first| first.id == hit.id) else { continue };
        let same =
            |stage: Index| hit.scores[stage].zip(first.scores[stage]).is_none_or(|(now, then)| now == then);
        require!(
            Index::ALL.into_iter().all(same),
            Repeatable,
            "{} scored {:?} at {at}, and now {:?}",
            hit.id,
            first.scores,
            hit.scores
        );
    }
    Ok(())
}
