//! What a search means when it has no word to look for.
//!
//! A text that is blank or `*` asks for everything, so the filter alone decides. Any other text without a word, such
//! as `§`, asks for a sign that is not indexed. It finds nothing, and no count of it could be right.

use tidemark_api::{ApiError, SearchRequest, Warning, WarningCode};
use tidemark_text::Fielded;

const NO_WORDS: &str = "the search's text has no words, and punctuation and signs are not indexed";

/// Whether the text gives nothing to rank by. `fielded` has its conditions on fields, which may leave only exclusions.
pub fn ranks_nothing(text: &str, fielded: Option<&Fielded>) -> bool {
    match fielded {
        Some(it) => asks_for_everything(&it.rest) || it.parse_rest().is_ok_and(|rest| rest.only_excludes()),
        None => asks_for_everything(text),
    }
}

fn asks_for_everything(text: &str) -> bool {
    text.chars().all(|character| character == '*' || character.is_whitespace())
}

pub fn covers_every_match(request: &SearchRequest) -> bool {
    request.total || request.facets.is_some() || request.sort.is_some() || request.since.is_some()
}

/// Whether the hits are all the documents that pass the filter, with nothing to rank them by.
pub fn lists_by_filter(request: &SearchRequest, fielded: Option<&Fielded>) -> Result<bool, ApiError> {
    if request.vector.is_some()
        || request.like.is_some()
        || !request.text.as_deref().is_none_or(|text| ranks_nothing(text, fielded))
    {
        return Ok(false);
    }
    // An empty search box with nothing else set does not list the whole cluster.
    let has_filter =
        request.filter.as_ref().is_some_and(|filter| request.text.is_none() || !filter.0.0.is_empty());
    let lists = has_filter
        || request.cites.is_some()
        || fielded.is_some()
        || covers_every_match(request)
        || request.cursor.is_some();
    if !lists && request.text.is_none() {
        Err(ApiError::invalid("a search needs `text` or `vector`, or a `filter` to list what it matches"))
    } else if lists && request.tokens.is_some() && request.sort.is_none() && request.since.is_none() {
        Err(ApiError::invalid("`tokens` only reranks, so it needs words in `text` or `vector` beside it"))
    } else {
        Ok(lists)
    }
}

/// For a search whose text has no words. Refuses to count it, or returns the warning that its answer needs.
pub fn judge(request: &SearchRequest, lists_by_filter: bool) -> Result<Option<Warning>, ApiError> {
    let is_everything = request.text.as_deref().is_none_or(asks_for_everything);
    if !is_everything && covers_every_match(request) {
        return Err(ApiError::invalid(format!(
            "{NO_WORDS}; add a word, or leave the text out to count and list by the filter alone"
        )));
    }
    let is_answered = is_everything && (lists_by_filter || request.vector.is_some());
    Ok((!is_answered).then(|| Warning {
        code: WarningCode::NoWords,
        field: None,
        message: format!("Nothing was looked up, since {NO_WORDS}. Add a word, or search by a filter alone."),
    }))
}
