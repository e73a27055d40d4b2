//! What the legal ranking adds to a search with `since`.
//!
//! There a filing can begin to match through another one, with no put of its own. A chain of searches may repeat a filing,
//! but must miss none:
//!
//! | A filing begins to match because | It is listed |
//! | --- | --- |
//! | A case that it cites in another form has come or changed | With that case |
//! | An admin has given a role to another field | By the first search after that |
//! | A word of its title has become the rarer part of the name | When it came, since any word of the name is enough here |
//! | A seal or an edit has made room among the few names or citations that a ranking takes | When it came, since all are taken here |

use tidemark_api::ApiError;
use tidemark_core::{Commits, PerIndex, limits::MAX_CANDIDATES};
use tidemark_text::Citing;
use tidemark_wire::shard::{Case, Further, Gather, KeywordStage, LookUp};

use super::legal::LegalAttempt;
use crate::view::Failure;

/// Each has up to eight parallel citations, and takes a round of calls. The orders that share a page have a few hundred.
const MOST_PARALLEL_QUERIES: usize = 128;

impl LegalAttempt<'_> {
    /// The further matches, and the part of them that is new whatever a filing's age.
    pub async fn further_news(&self, gather: &Gather, since: Commits) -> Result<(Further, Further), Failure> {
        let all = LookUp { most: MAX_CANDIDATES as u32, ..self.by_citation(gather) };
        let new = LookUp {
            since: Some(if self.has_new_roles { Commits::default() } else { since }),
            ..all.clone()
        };
        let (mut further, mut renewed) = (Further::default(), Further::default());
        let (mut cases, mut left_out) = (Vec::new(), PerIndex::default());
        if all.citations.is_some() {
            cases = self.look_up(&all, &mut left_out).await?;
        }
        if !cases.is_empty() {
            further.keyword = self.parallel_stages(&cases).await?;
            cases = self.look_up(&new, &mut left_out).await?;
            renewed.keyword = self.parallel_stages(&cases).await?;
        } else if let Some(call) = self.by_name(gather, new) {
            // These have the old cases that an index still lacks, which count as left out.
            further.keys = self.further_matches(gather).await?.keys;
            cases = self.look_up(&call, &mut left_out).await?;
        }
        renewed.keys = cases.iter().map(|case| case.key).collect();
        further.keys.extend(renewed.keys.iter().chain(left_out.values().flatten()));
        Ok((further, renewed))
    }

    async fn parallel_stages(&self, cases: &[Case]) -> Result<Vec<KeywordStage>, Failure> {
        let queries = self.legal.parallel_queries(cases);
        if queries.len() > MOST_PARALLEL_QUERIES {
            let message = "the cases that `text` cites have over 1,024 other citations; save a search for each citation, \
                           or put it in quotes to find only that form";
            return Err(ApiError::too_large(message).into());
        }
        let mut stages = Vec::new();
        for query in queries {
            stages.push(self.attempt.stage_of(query).await?);
        }
        Ok(stages)
    }
}
