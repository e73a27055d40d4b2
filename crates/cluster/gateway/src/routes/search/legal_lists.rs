//! What the legal ranking adds to the matches of a search that is counted, sorted or followed: the cases that its text cites
//! or names, and the filings that cite those in another form.
//!
//! So a filing can begin to match through another one, with no put of its own. A chain of searches with `since` may repeat
//! a filing, but must miss none. Whether a lent citation finds a filing depends on that filing alone, so a seal only takes away.
//!
//! | A filing begins to match because | It is listed |
//! | --- | --- |
//! | A case that it cites in another form has come or changed | With that case |
//! | An admin has given a role to another field | By the first search after that |
//! | A word of its title has become the rarer part of a quoted or pasted name | When it came, since any word of such a name is enough here |
//! | A seal or an edit has made room among the few names or citations that a ranking takes | When it came, since all are taken here |

use futures::future::try_join_all;
use tidemark_api::ApiError;
use tidemark_core::{Commits, DocKey, PerIndex, limits::MAX_CANDIDATES};
use tidemark_wire::shard::{Case, Further, Gather, LookUp};

use super::legal::LegalAttempt;
use crate::view::Failure;

/// Each has up to 32 parallel citations, and takes a round of calls. The orders that share a page have a few hundred.
const MOST_PARALLEL_QUERIES: usize = 32;

fn too_many_cases() -> Failure {
    let message = "`text` cites or names 2,000 cases, or cases with over 1,024 other citations; give one name with its \
                   citation, or put the name or the citation in quotes to find only that form";
    ApiError::too_large(message).into()
}

impl LegalAttempt<'_> {
    /// What matches beyond the text's own matches.
    pub async fn further_matches(&self, gather: &Gather) -> Result<Further, Failure> {
        let mut left_out = PerIndex::default();
        let mut further = self.citing(&self.meant_cases(gather, None, &mut left_out).await?).await?;
        if further.keys.is_empty() {
            further
                .keys
                .extend(self.namesakes(gather, &mut left_out).await?.iter().map(|(_, case)| case.key));
        }
        further.keys.extend(left_out.values().flatten());
        Ok(further)
    }

    /// The further matches, and the part of them that is new whatever a filing's age.
    pub async fn further_news(&self, gather: &Gather, since: Commits) -> Result<(Further, Further), Failure> {
        let since = Some(if self.has_new_roles { Commits::default() } else { since });
        let mut left_out = PerIndex::default();
        let mut further = self.further_matches(gather).await?;
        let mut renewed = self.citing(&self.meant_cases(gather, since, &mut left_out).await?).await?;
        if further.keyword.is_empty()
            && let Some(call) = self.by_likeness(gather)
        {
            let call = LookUp { most: MAX_CANDIDATES as u32, since, ..call };
            let alike = self.rightly_named(self.look_up(&call, &mut left_out).await?);
            renewed.keys.extend(alike.iter().map(|case| case.key));
        }
        further.keys.extend(renewed.keys.iter().chain(left_out.values().flatten()));
        Ok((further, renewed))
    }

    /// Every case that the text cites under its right name, or names with no citation. With `since`, only the new ones.
    async fn meant_cases(
        &self,
        gather: &Gather,
        since: Option<Commits>,
        left_out: &mut PerIndex<Vec<DocKey>>,
    ) -> Result<Vec<Case>, Failure> {
        let mut all = Vec::new();
        for call in [self.by_citation(gather), self.by_title(gather)].into_iter().flatten() {
            let cases =
                self.look_up(&LookUp { most: MAX_CANDIDATES as u32, since, ..call }, left_out).await?;
            if cases.len() == MAX_CANDIDATES {
                return Err(too_many_cases());
            }
            all.extend(self.rightly_named(cases));
        }
        Ok(all)
    }

    /// The cases, and the filings that cite them in a form that the text lacks.
    async fn citing(&self, cases: &[Case]) -> Result<Further, Failure> {
        let queries = self.legal.parallel_queries(cases);
        if queries.len() > MOST_PARALLEL_QUERIES {
            return Err(too_many_cases());
        }
        // Orders share pages. Each has the page's citation in its caption, and none thereby cites the one that is named.
        let own_citations = self.legal.titles.as_ref().filter(|_| !queries.is_empty());
        let own_citations = own_citations.map(|_| self.roles.citation.clone());
        let keyword = try_join_all(queries.into_iter().map(|query| self.attempt.stage_of(query))).await?;
        Ok(Further { keyword, own_citations, keys: cases.iter().map(|case| case.key).collect() })
    }
}
