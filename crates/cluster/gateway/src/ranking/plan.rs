//! Checks a search, and puts its queries into the form that shards take.

use std::{sync::Arc, time::Duration};

use serde::{Serialize, Serializer};
use tidemark_api::{ApiError, Ranking, SearchRequest, Syntax, Warning, WarningCode};
use tidemark_core::{
    Condition, Filter,
    limits::{
        MAX_CANDIDATES, MAX_HITS, MAX_PASSAGES, MAX_QUERY_TOKENS, MAX_TIMEOUT_MS, MAX_TOLERATED_MISSING,
    },
};
use tidemark_text::{EarlierQuery, FieldQuery, Fielded, Manner, Query, QueryError, Release};
use tidemark_vector::Vectors;
use tidemark_wire::map::Settings;

use super::{
    cursor::{Cursors, Place},
    exhaustive::{Exhaustive, fields_to_collapse},
    legal::Legal,
    merge::Order,
    wordless,
};
use crate::{error::check_at_most, view::Wanted};

/// A filter is sent to every partition.
const MAX_FILTER_BYTES: usize = 1 << 20;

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
    /// The fields for each of whose values only the first hit is kept.
    pub collapse: Option<Vec<String>>,
    pub cursors: Cursors,
    /// Where an earlier page ended.
    pub resume: Option<Place>,
    pub exhaustive: Option<Box<Exhaustive>>,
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
    check_range("timeout_ms", request.timeout_ms(), MAX_TIMEOUT_MS).map(Duration::from_millis)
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

/// Nothing, if the text has no condition on a field. Every release that accepts a text leaves the same rest of it.
pub fn split_fields(text: &str, syntax: Option<Syntax>) -> Result<Option<Fielded>, ApiError> {
    fields_as(text, syntax, None)
        .or_else(|error| fields_as(text, syntax, Some(Release::Fourth)).or(Err(error)))
}

fn fields_as(
    text: &str,
    syntax: Option<Syntax>,
    release: Option<Release>,
) -> Result<Option<Fielded>, ApiError> {
    // Most texts are spared a second parsing.
    if syntax == Some(Syntax::Plain) || !text.contains([':', '(']) {
        return Ok(None);
    }
    Fielded::as_of(text, release).map_err(refusal)
}

/// The query, without its conditions on fields.
pub fn parse_query(
    text: &str,
    syntax: Option<Syntax>,
    release: Option<Release>,
) -> Result<Arc<Query>, ApiError> {
    let parse = |text: &str| Query::parse_as(text, text_syntax(syntax), release);
    let query = match &fields_as(text, syntax, release)? {
        Some(fielded) => parse(&fielded.rest).map(Query::binding),
        None => parse(text),
    };
    query.map(Arc::new).map_err(refusal)
}

/// The query that a cursor is bound to.
#[derive(Serialize)]
#[serde(untagged)]
enum Listed<'a> {
    Current(#[serde(serialize_with = "released_parts")] &'a Query),
    Earlier(&'a EarlierQuery),
}

/// A query as version 0.4.0 first serialized it, with two unset flags for snippets. These bytes must stay, or an upgrade
/// would end every cursor. A new option that changes the list goes into [`Cursors::within`].
fn released_parts<S: Serializer>(query: &Query, out: S) -> Result<S::Ok, S::Error> {
    (query.terms(), query.condition(), query.binds(), query.groups(), false, false).serialize(out)
}

fn earlier_reading() -> Warning {
    let message = "These commits are from before version 0.4.0, so the query was read as 0.3.0 read it, and gives the \
                   same answer. A search of newer commits reads it in another way, and may find other filings.";
    Warning { code: WarningCode::EarlierReading, field: None, message: message.into() }
}

fn fourth_reading() -> Warning {
    let message = "These commits are from before version 0.5.0, so the query was read as 0.4.0 read it, and gives the \
                   same answer. A search of newer commits reads it in another way, and may find other filings.";
    Warning { message: message.into(), ..earlier_reading() }
}

fn fourth_passages() -> Warning {
    let message = "These commits are from before version 0.5.0, so the passages and pages are those that 0.4.0 gave. A page \
                   may be that of a cited work, or the last one for a footnote. Check it before you cite it.";
    Warning { message: message.into(), ..earlier_reading() }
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
fn ordered_filter(mut filter: Filter) -> Result<Filter, ApiError> {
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

impl Plan {
    /// With `release`, a first page reads its text as that earlier release did.
    pub fn new(
        request: SearchRequest,
        settings: &Settings,
        cluster: u128,
        release: Option<Release>,
    ) -> Result<Self, ApiError> {
        let (is_first_page, has_passages) = (request.cursor.is_none(), request.passages.is_some());
        if is_first_page && release.is_none() {
            return Self::as_of(request, settings, cluster, None);
        }
        let newest = Self::as_of(request.clone(), settings, cluster, None);
        // A cursor is bound to the reading that began its list.
        if !is_first_page && newest.is_ok() {
            return newest;
        }
        let mut earlier = match Self::as_of(request, settings, cluster, release.or(Some(Release::Fourth))) {
            Err(_) if !is_first_page => return newest,
            earlier => earlier?,
        };
        if !newest.is_ok_and(|it| it.reads_like(&earlier)) {
            earlier.warning.get_or_insert_with(fourth_reading);
        }
        earlier.warning = earlier.warning.or(has_passages.then(fourth_passages));
        Ok(earlier)
    }

    fn reads_like(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|plan| plan.legal.as_deref().map(Legal::name_words));
        self.query == other.query && self.field_queries == other.field_queries && own == others
    }

    fn as_of(
        mut request: SearchRequest,
        settings: &Settings,
        cluster: u128,
        release: Option<Release>,
    ) -> Result<Self, ApiError> {
        // Version 0.4.0 was the first with fields and plurals, which it gave to older commits too.
        let mut manner =
            Manner { release: release.map(|_| Release::Fourth), plurals: request.plurals, is_operand: false };
        let fielded = request.text.as_deref().map(|text| fields_as(text, request.syntax, manner.release));
        let fielded = fielded.transpose()?.flatten();
        if let Some(fielded) = &fielded {
            request.text = Some(fielded.rest.clone());
            manner.is_operand = manner.release.is_none();
        }
        let lists_by_filter = wordless::lists_by_filter(&request, fielded.is_some())?;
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
        let SearchRequest { same_revision, exact, plurals, .. } = request;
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
        let mut warning = match &read {
            Ok(Some((query, _))) if query.terms().is_empty() => wordless::judge(&request, lists_by_filter)?,
            _ => None,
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
        let cursors_of = |query: Option<Listed<'_>>| {
            let cursors = match sort {
                // The cursor holds a sort key, so the tag changes whenever those do.
                Some(sort) => Cursors::new(cluster, &("sort 2", sort, query, &filter, same_revision)),
                None => Cursors::new(
                    cluster,
                    &(query, (&vector, &tokens, &filter, candidates, same_revision, exact)),
                ),
            };
            // A later page must be ranked and quoted as the first was, though two releases parse the text alike.
            let cursors = if release.is_none() { cursors.within("0.5.0") } else { cursors };
            let cursors = if is_legal { cursors.within("legal") } else { cursors };
            let cursors = if plurals { cursors.within("plurals") } else { cursors };
            let cursors =
                since.iter().fold(cursors, |cursors, since| cursors.within(&format!("since {since}")));
            let cursors = collapse
                .iter()
                .flatten()
                .fold(cursors, |cursors, field| cursors.within(&format!("collapse {field}")));
            fielded.iter().fold(cursors, |cursors, fielded| cursors.within(&fielded.understood("")))
        };
        let mut reading = read.map(|read| {
            let (query, understood) = read.unzip();
            (cursors_of(query.as_ref().map(Listed::Current)), query, understood)
        });
        let releases = match &request.cursor {
            _ if fielded.is_some() || plurals || release.is_none() => &[],
            None => release.as_slice(),
            Some(cursor) if reading.as_ref().is_ok_and(|(cursors, ..)| cursors.wrote(cursor)) => &[],
            // A list that began with an earlier release's reading goes on with it, or its pages would not fit together.
            Some(_) => &[Release::Third, Release::Second],
        };
        let read_by = |&release| EarlierQuery::parse(request.text.as_ref()?, syntax, release).ok();
        for earlier in releases.iter().filter_map(read_by) {
            let theirs = cursors_of(Some(Listed::Earlier(&earlier)));
            if request.cursor.as_ref().map_or(earlier.is_outdated, |cursor| theirs.wrote(cursor)) {
                warning = warning.or(earlier.is_outdated.then(earlier_reading));
                reading = Ok((theirs, Some(earlier.query), Some(earlier.understood)));
                break;
            }
        }
        let (cursors, query, understood) = reading.map_err(refusal)?;
        let query = query.map(Arc::new);
        let read = request.text.as_deref().zip(query.as_deref());
        let legal = read
            .filter(|(_, query)| is_legal && !query.terms().is_empty())
            .map(|(text, query)| Box::new(Legal::of(text, syntax, query, manner)));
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
            ..Wanted::within(timeout)
        };
        let mut snippets = (shows_snippets || passages.is_some()).then(|| query.clone().unwrap_or_default());
        if request.elsewhere {
            snippets = snippets.map(|query| Arc::unwrap_or_clone(query).quoting_elsewhere().into());
        }
        if let Some(count) = passages {
            snippets = snippets.map(|query| {
                let query = Arc::unwrap_or_clone(query).quoting_passages(count as u8);
                Arc::new(if release.is_some() { query.with_first_passages() } else { query })
            });
        }
        Ok(Self {
            wanted,
            snippets,
            shows_snippets,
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Queries, each with the cursors that version 0.2.0 wrote for a ranked search and for a sorted one.
    const READ_ALIKE: &[(&str, &str, &str)] = &[
        ("immunity", "AQMDAwQEBAFW9mbesT5jIuj-J6Q", "AQMDAwQEBAABAkcaKzQJBrt-DrVrUSjnwdcf36ZF-RI8sbZfWhg"),
        (
            "42 U.S.C. § 1983",
            "AQMDAwQEBAGTXDtRQKFFxD2R4dg",
            "AQMDAwQEBAABAp7AJ_i8IbexL5mhy4A8GP7yK2z6pYw8FogjeTw",
        ),
        ("§ 1983", "AQMDAwQEBAFZISw9oxyBJ6oaj50", "AQMDAwQEBAABAlADEJGel3xmScxVA6NvW_5bh8ja3rZN_FaOnkU"),
        (
            "85 Fed. Reg. 12",
            "AQMDAwQEBAE7PDAKH95zvb5xzdQ",
            "AQMDAwQEBAABAkcaKzQJBrt-DrVrUSjnwdddO-xrkioLLTPm8Vc",
        ),
        (
            "(immunity OR tax) /s court NOT patent",
            "AQMDAwQEBAF7FEGYV-yuqGi_bKU",
            "AQMDAwQEBAABAkcaKzQJBrt-DrVrUSjnwdf3_vqbIeSUqubIAfc",
        ),
    ];
    const READ_DIFFERENTLY: &[(&str, &str, &str)] = &[
        ("[t]he court", "AQMDAwQEBAHH4sIPxqFDps-GlX4", "AQMDAwQEBAABAkcaKzQJBrt-DrVrUSjnwddw39NQ4u7sueE21wQ"),
        (
            "(the +5 court) +5 immunity",
            "AQMDAwQEBAEU3-ZuFHO11XGBz9c",
            "AQMDAwQEBAABAkcaKzQJBrt-DrVrUSjnwddwC2sCvtQq5MjQYA0",
        ),
    ];
    const CLUSTER: u128 = 0x5bf1_0116_d140_e5b9_93a4_3585_ddef_73c5;

    fn resumes(cluster: u128, text: &str, ranked: &str, sorted: &str) -> [bool; 2] {
        let settings = Settings {
            partitions: 1,
            replicas: 1,
            dense_dims: 2,
            token_dims: 2,
            retention_ms: 1,
            lag_bound_ms: 1,
            token_bits: Default::default(),
            models: None,
        };
        [
            json!({"text": text, "cursor": ranked}),
            json!({"text": text, "cursor": sorted, "sort": {"filed": "asc"}}),
        ]
        .map(|request| {
            Plan::new(serde_json::from_str(&request.to_string()).unwrap(), &settings, cluster, None).is_ok()
        })
    }

    #[test]
    fn a_cursor_of_0_4_0_outlasts_new_options() {
        const CLUSTER: u128 = 0xc018_b0d1_4431_e864_acd0_5abe_4782_6a26;
        for (text, ranked) in [
            ("miranda", "AQwLDAwLDAJaeZcCLPpZOynAr7c"),
            ("\"third party\" /s damag!", "AQwLDAwLDALWiiEhevPkslMBmaw"),
        ] {
            assert_eq!(resumes(CLUSTER, text, ranked, ranked), [true, false], "{text}");
            assert_eq!(resumes(CLUSTER, "impunity", ranked, ranked), [false; 2], "{text}");
        }
    }

    #[test]
    fn a_cursor_of_0_3_0_outlasts_new_spellings_and_readings() {
        const CLUSTER: u128 = 0x616d_c067_e482_2198_2890_7bf5_530d_03b9;
        for (text, ranked, sorted) in [
            ("Roe v. Wade, 410 U.S. 113 (1973)", "EPgC5R98AbG5izm70", "7vre0Ccry85KQdj0A"),
            ("312 F.3d 1052", "EJolV0Vr6lo7ny_UU", "2b4xqqn0zSGfEqKHw"),
            ("42 U.S.C. § 1983", "FIhMP3H335ZJBC90E", "1MeWW4N07GHOzZBXw"),
            ("Fed. R. Civ. P. 56", "GGFYgsFFN8F5HcKto", "4eQiWqEvU5ARipCAw"),
            ("immunity or tax /s court", "EldJM22ghnLtTQbco", "5QdCyrazHmsEVOEbQ"),
            ("immunity AND Roe v. Wade", "FNsvXvZc4gjoKrGeI", "8jgDbxBGa1UAyRj8Q"),
        ] {
            // The cursors differ only in their checksums.
            let ranked = format!("AQMEBAMEBA{ranked}");
            let sorted =
                format!("AQMEBAMEBAAbAAIAAAAEMjAwMACAAAAAAAAAA2vhoUvUGwAAQPctWOWFUuvdGf5K09DAE{sorted}");
            assert_eq!(resumes(CLUSTER, text, &ranked, &sorted), [true; 2], "{text}");
        }
    }

    #[test]
    fn a_released_cursor_works_only_unsorted_and_while_its_query_is_read_alike() {
        for &(text, ranked, sorted) in READ_ALIKE {
            assert_eq!(resumes(CLUSTER, text, ranked, sorted), [true, false], "{text}");
            assert_eq!(resumes(CLUSTER, "impunity", ranked, sorted), [false; 2], "{text}");
        }
        for &(text, ranked, sorted) in READ_DIFFERENTLY {
            assert_eq!(resumes(CLUSTER, text, ranked, sorted), [false; 2], "{text}");
        }
    }
}
