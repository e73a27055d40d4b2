//! Checks a search, and puts its queries into the form that shards take.

use std::{sync::Arc, time::Duration};

use tidemark_api::{ApiError, Ranking, SearchRequest, Syntax, Warning, WarningCode};
use tidemark_core::{
    Condition, DocKey, Filter,
    limits::{
        MAX_CANDIDATES, MAX_HITS, MAX_ID_BYTES, MAX_PASSAGES, MAX_QUERY_TOKENS, MAX_TIMEOUT_MS,
        MAX_TOLERATED_MISSING,
    },
};
use tidemark_text::{Ampersand, FieldQuery, Fielded, Manner, Query, QueryError, unclear_ampersand};
use tidemark_vector::Vectors;
use tidemark_wire::map::Settings;

use super::{
    cursor::{Cursors, Place},
    exhaustive::{Exhaustive, fields_to_collapse},
    legal::{Legal, Reading},
    merge::Order,
    wordless,
};
use crate::{error::check_at_most, view::Wanted};

/// A filter is sent to every partition.
const MAX_FILTER_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Plan {
    pub wanted: Wanted,
    pub query: Option<Arc<Query>>,
    /// If the search asks for the legal ranking, and has words to rank by.
    pub legal: Option<Box<Legal>>,
    /// The conditions on fields that the text had. `query` is the rest of it.
    pub field_queries: Vec<FieldQuery>,
    pub understood: Option<String>,
    pub warning: Option<Warning>,
    pub vector: Option<Arc<Vectors>>,
    pub tokens: Option<Arc<Vectors>>,
    pub filter: Arc<Filter>,
    pub limit: usize,
    pub candidates: u32,
    pub same_revision: bool,
    pub exact: bool,
    /// What the hits' snippets and passages are made with, if the search wants either.
    pub snippets: Option<Arc<Query>>,
    pub shows_snippets: bool,
    pub shows_passages: bool,
    /// The fields for each of whose values only the first hit is kept.
    pub collapse: Option<Vec<String>>,
    pub cursors: Cursors,
    /// Where an earlier page ended.
    pub resume: Option<Place>,
    pub exhaustive: Option<Box<Exhaustive>>,
    /// The filings that the search begins from. Only an attempt can read them, and it then completes a copy of the plan.
    pub cites: Option<DocKey>,
    pub like: Option<DocKey>,
    pub keyword_only: bool,
}

fn check_range(name: &str, value: u64, limit: u64) -> Result<u64, ApiError> {
    match value {
        0 => Err(ApiError::invalid(format!("`{name}` is 0; it must be from 1 to {limit}"))),
        value if value > limit => {
            Err(ApiError::too_large(format!("`{name}` is {value}; the limit is {limit}")))
        }
        value => Ok(value),
    }
}

pub fn check_timeout(request: &SearchRequest) -> Result<Duration, ApiError> {
    timeout_of(request.timeout_ms())
}

pub fn timeout_of(timeout_ms: u64) -> Result<Duration, ApiError> {
    check_range("timeout_ms", timeout_ms, MAX_TIMEOUT_MS).map(Duration::from_millis)
}

fn text_syntax(syntax: Option<Syntax>) -> tidemark_text::Syntax {
    match syntax.unwrap_or_default() {
        Syntax::Legal => tidemark_text::Syntax::Legal,
        Syntax::Plain => tidemark_text::Syntax::Plain,
    }
}

fn refusal(error: QueryError) -> ApiError {
    match error.is_too_large() {
        true => ApiError::too_large(format!("`text`: {error}")),
        false => ApiError::invalid(format!("`text`: {error}")),
    }
}

/// Nothing, if the text has no condition on a field.
pub fn split_fields(text: &str, syntax: Option<Syntax>) -> Result<Option<Fielded>, ApiError> {
    // Most texts are spared a second parsing.
    if syntax == Some(Syntax::Plain) || !text.contains([':', '(']) {
        return Ok(None);
    }
    Fielded::of(text).map_err(refusal)
}

/// The query, without its conditions on fields.
pub fn parse_query(text: &str, syntax: Option<Syntax>) -> Result<Arc<Query>, ApiError> {
    let query = match &split_fields(text, syntax)? {
        Some(fielded) => fielded.parse_rest(),
        None => Query::parse(text, text_syntax(syntax)),
    };
    query.map(Arc::new).map_err(refusal)
}

fn two_readings(Ampersand { character, is_operator }: Ampersand) -> Warning {
    let message = match is_operator {
        true => "was read as AND. If it is part of the case's name, put the name in quotes",
        false => "was read as part of the case's name. If both its sides are to be required, write AND",
    };
    Warning {
        code: WarningCode::TwoReadings,
        field: None,
        message: format!("The & at character {character} {message}."),
    }
}

fn quantize(name: &str, values: &[f32], dims: usize) -> Result<Arc<Vectors>, ApiError> {
    Vectors::quantize(values, dims)
        .map(Arc::new)
        .map_err(|error| ApiError::invalid(format!("`{name}`: {error}")))
}

/// For a filter that a caller has written, unlike that of a rule which is swept or moved from another cluster.
pub fn check_new_filter(filter: &Filter) -> Result<(), ApiError> {
    filter.0.iter().try_for_each(|(field, condition)| match condition {
        Condition::Not(filter) => check_new_filter(filter),
        Condition::Any(filters) => filters.iter().try_for_each(check_new_filter),
        _ => condition
            .check_new()
            .map_err(|cause| ApiError::invalid(format!("`filter`: field {field:?}: {cause}"))),
    })
}

/// As [`ordered_filter`], for a seal or the listing that leads to one.
pub fn checked_filter(filter: Filter) -> Result<Filter, ApiError> {
    if filter.is_only_for_searches() {
        return Err(ApiError::invalid(
            "`filter`: only a search takes `$not`, `$any` and `exists`; name the values or ranges to seal or list",
        ));
    }
    ordered_filter(filter)
}

/// The filter with its fields in order.
pub fn ordered_filter(mut filter: Filter) -> Result<Filter, ApiError> {
    let bytes = postcard::serialize_with_flavor(&filter, postcard::ser_flavors::Size::default());
    check_at_most("`filter`", bytes.expect("a filter is plain data"), MAX_FILTER_BYTES, "bytes")?;
    put_in_order(&mut filter);
    Ok(filter)
}

/// A cursor must not depend on the order in which a client writes an object's keys.
fn put_in_order(filter: &mut Filter) {
    for (_, condition) in &mut filter.0 {
        match condition {
            Condition::Not(filter) => put_in_order(filter),
            Condition::Any(filters) => filters.iter_mut().for_each(put_in_order),
            _ => {}
        }
    }
    // Each `"exists": false` has become a `$not`, so those go by the fields inside them.
    filter.0.sort_by(|a, b| (&a.0, first_excluded(&a.1)).cmp(&(&b.0, first_excluded(&b.1))));
}

fn first_excluded(condition: &Condition) -> Option<&str> {
    let Condition::Not(filter) = condition else { return None };
    filter.0.first().map(|(field, _)| field.as_str())
}

/// The keys of `cites` and `like`.
fn filings_to_begin_from(request: &SearchRequest) -> Result<[Option<DocKey>; 2], ApiError> {
    let SearchRequest { text, vector, tokens, like, cites, .. } = request;
    if like.is_some() && (text.is_some() || vector.is_some() || tokens.is_some()) {
        return Err(ApiError::invalid(
            "`like` takes the place of `text`, `vector` and `tokens`; narrow it with `filter`",
        ));
    }
    if like.is_some() && (wordless::covers_every_match(request) || request.folded) {
        return Err(ApiError::invalid(
            "`like` ranks filings, and none is a match or no match; leave out `total`, `facets`, `folded`, `sort` and `since`",
        ));
    }
    let key =
        |name, id: &String| check_at_most(name, id.len(), MAX_ID_BYTES, "bytes").map(|()| DocKey::of(id));
    Ok([
        cites.as_ref().map(|id| key("`cites`", id)).transpose()?,
        like.as_ref().map(|id| key("`like`", id)).transpose()?,
    ])
}

impl Plan {
    pub fn new(mut request: SearchRequest, settings: &Settings, cluster: u128) -> Result<Self, ApiError> {
        let [cites, like] = filings_to_begin_from(&request)?;
        // The legal ranking adds the cases that a text names, whatever they cite.
        request.ranking = request.ranking.filter(|_| cites.or(like).is_none());
        let fielded = request.text.as_deref().map(|text| split_fields(text, request.syntax));
        let fielded = fielded.transpose()?.flatten();
        if let Some(fielded) = &fielded {
            request.text = Some(fielded.rest.clone());
        }
        let manner = Manner { plurals: request.plurals, is_operand: fielded.is_some() };
        let lists_by_filter = wordless::lists_by_filter(&request, fielded.as_ref())?;
        let limit = check_range("limit", request.limit(), MAX_HITS as u64)? as usize;
        let candidates = check_range("candidates", request.candidates(), MAX_CANDIDATES as u64)? as u32;
        let timeout = check_timeout(&request)?;
        let tolerated = request.tolerate_missing.unwrap_or(0);
        let tolerate_missing = u8::try_from(tolerated)
            .ok()
            .filter(|&count| count <= MAX_TOLERATED_MISSING)
            .ok_or_else(|| {
            ApiError::too_large(format!(
                "`tolerate_missing` is {tolerated}; the limit is {MAX_TOLERATED_MISSING}"
            ))
        })?;
        let SearchRequest { same_revision, exact, plurals, keyword_only, .. } = request;
        let passages =
            request.passages.map(|count| check_range("passages", count, MAX_PASSAGES.into())).transpose()?;
        let shows_snippets = request.snippets || request.elsewhere;
        let collapse = request.collapse.clone().map(fields_to_collapse).transpose()?;

        let (dense_dims, token_dims) = (settings.dense_dims.into(), settings.token_dims.into());
        let syntax = text_syntax(request.syntax);
        let read = request.text.as_deref().map(|text| Query::understand_as(text, syntax, manner)).transpose();
        let may_be_encoded = settings.models.is_some() && request.vector.is_some();
        let read = read.map(|read| {
            read.map(|(query, rest)| match &fielded {
                Some(fielded) => (query.binding(), fielded.understood(&rest)),
                // A model reads such a text as it was sent, and would take a brace for a word.
                None if may_be_encoded && !query.binds() => (query, request.text.clone().unwrap_or_default()),
                None => (query, rest),
            })
        });
        let warning = match &read {
            Ok(Some((query, _))) if query.terms().is_empty() => wordless::judge(&request, lists_by_filter)?,
            _ if syntax == tidemark_text::Syntax::Plain => None,
            _ => request.text.as_deref().and_then(|text| unclear_ampersand(text, manner)).map(two_readings),
        };
        let mut exhaustive = Exhaustive::take_from(&mut request, lists_by_filter)?;
        let vector = request.vector.map(|vector| quantize("vector", vector.checked(dense_dims)?, dense_dims));
        let tokens = (request.tokens)
            .map(|tokens| quantize("tokens", tokens.checked(token_dims, MAX_QUERY_TOKENS)?, token_dims));
        let (vector, tokens) = (vector.transpose()?, tokens.transpose()?);
        let filter = ordered_filter(request.filter.unwrap_or_default().0)?;
        check_new_filter(&filter)?;

        let sort = exhaustive.as_deref().and_then(|exhaustive| exhaustive.sort.as_ref());
        let since = exhaustive.as_deref().and_then(|exhaustive| exhaustive.since);
        let is_legal = request.ranking == Some(Ranking::Legal);
        let (query, mut understood) = read.map_err(refusal)?.unzip();
        let order = match sort {
            Some(sort) => (Some(sort), None),
            None => (None, Some((&vector, &tokens, candidates, exact))),
        };
        let fields = fielded.as_ref().map(|fielded| fielded.understood(""));
        let text = request.text.as_deref().unwrap_or_default();
        let is_ranked = is_legal && !query.as_ref().is_some_and(Query::only_excludes);
        let mut reading = query.map(|query| Reading::new(text, syntax, query, manner, is_ranked));
        let as_written = reading.as_ref().map(|reading| reading.query.clone());
        let listing = (
            &as_written,
            fields,
            &filter,
            order,
            same_revision,
            is_legal,
            plurals,
            since,
            &collapse,
            cites,
            like.map(|key| (key, keyword_only)),
        );
        let cursors_if = |is_meant: bool| Cursors::of_search(cluster, &(&listing, is_meant));
        let mut cursors = cursors_if(false);
        // A list goes on as it began, whichever of its pages are counted.
        let began_as_meant = request.cursor.as_ref().map(|cursor| cursors.read::<()>(cursor).is_err());
        let mut counted = None;
        if let Some(written) =
            reading.as_mut().filter(|_| exhaustive.is_some() || began_as_meant == Some(true))
        {
            let meant = written.as_meant(text, syntax, manner, since.is_some());
            // Written out with its operators, a caption would have no name to mean.
            if meant.is_some() && written.query.binds() {
                understood = Some(text.into());
            }
            match (meant.as_ref().unwrap_or(written).with_true_volumes().or(meant), began_as_meant) {
                (None, _) => {}
                (meant, Some(false)) => counted = meant,
                (Some(meant), _) => (*written, cursors) = (meant, cursors_if(true)),
            }
        }
        exhaustive.iter_mut().for_each(|exhaustive| exhaustive.counted = counted.take());
        let (query, legal) = reading.map_or((None, None), |reading| (Some(reading.query), reading.legal));
        let resume = match (request.cursor, exhaustive.as_deref_mut()) {
            (None, _) => None,
            (Some(cursor), Some(Exhaustive { sort: Some(_), after, .. })) => {
                let (place, key) = cursors.read(&cursor)?;
                *after = Some(key);
                Some(place)
            }
            (Some(cursor), _) => Some(cursors.read::<Place>(&cursor)?),
        };
        let at = resume.map(|place| place.view.at).or(request.at);
        if request.at.is_some() && request.at != at {
            return Err(ApiError::invalid("`at` and `cursor` name different commits; send `cursor` alone"));
        }
        let since = since.unwrap_or_default();
        if at.is_some_and(|at| !at.reaches(&since)) {
            return Err(ApiError::invalid(
                "`at` names a commit before that of `since`; nothing can be new there",
            ));
        }
        let wanted = Wanted {
            // A chain of searches never goes back, or it would list a filing twice.
            session: request.session.unwrap_or_default().0.merge(since),
            at: at.map(|at| at.map(|&commit| Some(commit))).unwrap_or_default(),
            seals: resume.map(|place| place.view.seals).unwrap_or_default(),
            max_staleness_ms: request.max_staleness_ms,
            tolerate_missing,
            same_revision,
            ..Wanted::within(timeout)
        };
        let mut snippets = (shows_snippets || passages.is_some()).then(|| as_written.unwrap_or_default());
        if request.elsewhere {
            snippets = snippets.map(|query| Arc::unwrap_or_clone(query).quoting_elsewhere().into());
        }
        if let Some(count) = passages {
            snippets = snippets.map(|query| Arc::unwrap_or_clone(query).quoting_passages(count as u8).into());
        }
        Ok(Self {
            wanted,
            snippets,
            shows_snippets,
            shows_passages: passages.is_some(),
            collapse,
            query,
            legal,
            field_queries: fielded.map(|fielded| fielded.fields).unwrap_or_default(),
            understood,
            warning,
            vector,
            tokens,
            filter: Arc::new(filter),
            limit,
            candidates,
            same_revision,
            exact,
            cursors,
            resume,
            exhaustive,
            cites,
            like,
            keyword_only,
        })
    }

    /// Each word that the text seeks, followed by its other forms.
    pub fn forms(&self) -> Vec<Vec<String>> {
        let Some(query) = &self.query else { return Vec::new() };
        let sought = query.terms().iter().enumerate().filter(|(_, term)| term.repeats > 0);
        let forms = sought.filter_map(|(id, _)| query.forms_of(id));
        forms.map(|forms| forms.into_iter().map(String::from).collect()).collect()
    }

    pub fn order(&self) -> Order {
        match (&self.tokens, &self.query, &self.vector) {
            (Some(_), ..) => Order::Token,
            (None, Some(_), Some(_)) => Order::Fusion,
            _ => Order::Stage,
        }
    }
}
