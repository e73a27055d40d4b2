//! Searches that begin from a filing: `cites` and `like`.
//!
//! The filing is read in the search's own view, and turned into words, citations and vectors. The rest is an ordinary search.
//! A later page has the same commits, so it makes the same query again, and is refused once the filing is sealed.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join;
use tidemark_api::{ApiError, Hit, SearchResponse, Warning, WarningCode};
use tidemark_core::{Commits, DocKey, FieldRoles, Index, View, limits::MAX_CANDIDATES};
use tidemark_text::{FieldName, FieldQuery, Query, Syntax, citations_in, for_each_word};
use tidemark_vector::Vectors;
use tidemark_wire::shard::{Content, Fetch, LookUp};

use super::{
    attempt::{Attempt, answer, hit},
    roles::roles_at,
};
use crate::{
    error::{check_at_most, not_found},
    ranking::{Plan, Ranked, true_volumes},
    view::Failure,
};

/// One query finds no more.
const MOST_CITATIONS: usize = 32;
/// Of a filing that others are to be like. Reading this much takes about a millisecond.
const READ_BYTES: usize = 128 << 10;
/// Its commonest words, whose rarity is looked up.
const WEIGHED_WORDS: usize = 400;
/// The most telling of those, which are searched for.
const SOUGHT_WORDS: usize = 32;
/// Each is compared with every token of every candidate.
const SOUGHT_TOKENS: usize = 32;

/// The same words whether it is sealed or unknown.
fn no_such_filing(key: &str) -> Failure {
    not_found(format!(
        "`{key}`: no document with this id is available; one shows once all three indexes hold it"
    ))
    .into()
}

fn plain_query(words: &[&str]) -> Query {
    Query::parse(&words.join(" "), Syntax::Plain).unwrap_or_default()
}

impl Attempt<'_> {
    pub async fn run_related(self) -> Result<SearchResponse, Failure> {
        let view = self.pin.view().await?;
        let mut plan = self.plan.clone();
        let (mut warning, mut sources) = (None, Vec::new());
        if let Some(key) = plan.like {
            sources.push(self.aim_at_likes(&mut plan, view, key).await?);
        }
        if let Some(key) = plan.cites {
            let roles = roles_at(self.views, &self.pin).await?;
            let found = self.pin.ask_by_key([key].into_iter(), |keys| Fetch { view, keys, snippets: None });
            let filing = found.await?.remove(0).ok_or_else(|| no_such_filing("cites"))?;
            sources.push(hit(&Ranked::of(key), filing.clone(), false));
            let [values] = tidemark_fields::values_of(&filing.fields, [&roles.citation]);
            let citations =
                Vec::from_iter(values.iter().flat_map(|value| citations_in(value)).take(MOST_CITATIONS + 1));
            check_at_most("the filing of `cites`", citations.len(), MOST_CITATIONS, "citations")?;
            let Some(citing) = Query::of_citations(&citations) else {
                return Ok(SearchResponse { sources, ..self.uncitable(view, &roles).await? });
            };
            warning = self.renew_if_changed(&mut plan, view, &roles, &citing).await?;
            aim_at_citing(&mut plan, &citations, citing);
        }
        let candidates = self.plan.candidates;
        let attempt = Attempt { plan: &plan, ..self };
        let mut response = match &plan.exhaustive {
            None => attempt.run_in(std::future::ready(Ok(view))).await?,
            Some(wanted) => attempt.run_exhaustive(wanted).await?,
        };
        response.cut_at = response.cut_at.and(Some(candidates));
        response.warnings.extend(warning);
        Ok(SearchResponse { sources, ..response })
    }

    async fn uncitable(&self, view: View, roles: &FieldRoles) -> Result<SearchResponse, Failure> {
        let (evidence, _) = self.pin.get_document(view, None, self.pin.gaps_wanted()).await?;
        let mut response = answer(Vec::new(), self.pin.stages(&evidence, &Index::ALL).await?, view);
        if let Some(wanted) = &self.plan.exhaustive {
            (response.total, response.folded) = (wanted.total.then_some(0), wanted.folded.then_some(0));
            response.facets = wanted
                .facets
                .as_ref()
                .map(|all| all.iter().map(|it| (it.clone(), BTreeMap::new())).collect());
            response.facets_cut = wanted.facets.as_ref().map(|_| Vec::new());
        }
        let message = "That filing has no citation of its own, so the filings that cite it can't be found. Search for its name.";
        let field = Some(roles.citation.clone());
        response.warnings.push(Warning {
            code: WarningCode::UnknownCitation,
            field,
            message: message.into(),
        });
        Ok(response)
    }

    /// If the case has gained a citation since, old filings may have begun to cite it, and a chain of searches must miss none.
    async fn renew_if_changed(
        &self,
        plan: &mut Plan,
        view: View,
        roles: &Arc<FieldRoles>,
        citing: &Query,
    ) -> Result<Option<Warning>, Failure> {
        let since = plan.exhaustive.as_mut().and_then(|wanted| wanted.since.as_mut());
        let Some((since, key)) = since.filter(|since| **since != Commits::default()).zip(plan.cites) else {
            return Ok(None);
        };
        let call = LookUp {
            view,
            filter: Arc::default(),
            same_revision: false,
            roles: roles.clone(),
            citations: Some(Arc::new(citing.clone())),
            titles: None,
            name: None,
            required: None,
            most: MAX_CANDIDATES as u32,
            since: Some(*since),
        };
        let changed = self.pin.ask(key.partition(self.pin.partitions()), &call).await?.cases;
        if changed.len() < MAX_CANDIDATES && !changed.iter().any(|case| case.key == key) {
            return Ok(None);
        }
        *since = Commits::default();
        let message = "The cited case has come or changed since the earlier search. So every match is listed, and not only the \
                       new ones.";
        Ok(Some(Warning { code: WarningCode::UnknownSince, field: None, message: message.into() }))
    }

    /// Returns the filing.
    async fn aim_at_likes(&self, plan: &mut Plan, view: View, key: DocKey) -> Result<Hit, Failure> {
        let (_, filing) = self.pin.get_document(view, Some(key), self.pin.gaps_wanted()).await?;
        let (filing, text) = filing.ok_or_else(|| no_such_filing("like"))?;
        let query = Arc::new(self.telling_words(&text[..text.floor_char_boundary(READ_BYTES)]).await?);
        if !plan.keyword_only {
            let (dense, token) =
                (self.vectors(view, Index::Dense, key), self.vectors(view, Index::Token, key));
            (plan.vector, plan.tokens) = try_join(dense, token).await?;
        }
        plan.snippets =
            plan.snippets.as_deref().map(|shown| Arc::new(Query::clone(&query).quoting_as(shown)));
        plan.query = Some(query);
        // The filing itself takes no candidate's place.
        plan.candidates = (plan.candidates + 1).min(MAX_CANDIDATES as u32);
        Ok(hit(&Ranked::of(key), filing, false))
    }

    /// The words that the text uses often, and few filings do.
    async fn telling_words(&self, text: &str) -> Result<Query, Failure> {
        let mut counts = BTreeMap::<String, u32>::new();
        for_each_word(text, |word| match counts.get_mut(word) {
            Some(count) => *count += 1,
            None if word.len() > 2 && !word.contains(char::is_numeric) => _ = counts.insert(word.into(), 1),
            None => {}
        });
        let mut commonest =
            Vec::from_iter(counts.keys().map(|word| word.trim_end_matches('_')).zip(counts.values()));
        commonest.sort_by_key(|&(word, count)| std::cmp::Reverse((count, word.len())));
        commonest.truncate(WEIGHED_WORDS);
        let stage = self.stage_of(plain_query(&Vec::from_iter(commonest.iter().map(|it| it.0)))).await?;
        let documents = stage.statistics.documents as f64;
        let terms = stage.query.terms().iter().zip(&stage.statistics.frequencies);
        // A word that only this filing has finds nothing.
        let weighed = terms.filter(|&(_, &holders)| holders > 1).filter_map(|(term, &holders)| {
            let weight = (1.0 + libm::log(f64::from(*counts.get(&term.text)?)))
                * libm::log(1.0 + documents / holders as f64);
            Some((weight, term.text.trim_end_matches('_')))
        });
        let mut weighed = Vec::from_iter(weighed);
        weighed.sort_by(|a, b| b.0.total_cmp(&a.0));
        Ok(plain_query(&Vec::from_iter(weighed.iter().take(SOUGHT_WORDS).map(|it| it.1))))
    }

    /// The filing's vectors in this index, or an even sample of them. Nothing, if they are blank.
    async fn vectors(&self, view: View, index: Index, key: DocKey) -> Result<Option<Arc<Vectors>>, Failure> {
        let held = self.pin.read(index, Some(view.seals), &[key]).await?.remove(0);
        let Some(Content::Vectors(vectors)) = held.content else { return Err(no_such_filing("like")) };
        let rows = vectors.to_floats();
        let values =
            Vec::from_iter(rows.iter().step_by(rows.len().div_ceil(SOUGHT_TOKENS).max(1)).flatten().copied());
        if values.iter().all(|&value| value == 0.0) {
            return Ok(None);
        }
        let sought = Vectors::quantize(&values, vectors.dims());
        Ok(Some(Arc::new(sought.map_err(|error| ApiError::invalid(format!("`like`: {error}")))?)))
    }
}

/// `citing` finds any of the `citations`.
fn aim_at_citing(plan: &mut Plan, citations: &[&str], citing: Query) {
    let is_alone = plan.like.is_none() && plan.warning.is_none();
    let narrowed = |query: Option<&Query>| match query {
        Some(query) if !query.terms().is_empty() => query.and_citing(citations),
        // A text or a filing with no word to seek finds nothing.
        Some(query) if !is_alone && plan.vector.is_none() => query.clone(),
        _ => citing.clone(),
    };
    plan.snippets =
        plan.snippets.as_deref().map(|it| Arc::new(narrowed(Some(it)).quoting_as(it).quoting_citations()));
    if let Some(counted) = plan.exhaustive.as_mut().and_then(|wanted| wanted.counted.as_mut()) {
        counted.query = Arc::new(true_volumes(narrowed(Some(&counted.query))));
    }
    plan.query = Some(Arc::new(true_volumes(narrowed(plan.query.as_deref()))));
    // A filing with one of them as its own is the case, a copy of it or an order on its page, and has it in its caption.
    let own = |citation: &&str| FieldQuery {
        name: FieldName::Citation,
        text: (*citation).into(),
        is_excluded: true,
    };
    plan.field_queries.extend(citations.iter().filter(|it| Query::of_citations(&[it]).is_some()).map(own));
}
