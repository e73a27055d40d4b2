//! Reads request bodies. A good body is read once; a bad one is read again to say where it went wrong.

use std::borrow::Cow;

use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::{error::Category, value::RawValue};
use tidemark_core::limits::MAX_BATCH_OPS;

use crate::{ApiError, Op, WriteRequest};

/// A parser's message may quote the input, which may be megabytes long.
const MAX_MESSAGE_BYTES: usize = 600;
/// Serde's errors carry only text, so this ending is what tells "too large" from "invalid".
const PAST_LIMIT: &str = "which is the limit";

pub fn parse_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    let body = object(body)?;
    serde_json::from_slice(body).map_err(|error| explain::<T>(body, &error))
}

/// As [`parse_request`], and an error names the place and id of the op that caused it.
pub fn parse_write(body: &[u8]) -> Result<WriteRequest, ApiError> {
    let body = object(body)?;
    serde_json::from_slice(body)
        .map_err(|error| find_bad_op(body).unwrap_or_else(|| explain::<WriteRequest>(body, &error)))
}

/// Serde would also take an array for a struct, field by field.
fn object(body: &[u8]) -> Result<&[u8], ApiError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    match body.trim_ascii_start().first() {
        Some(b'{') => Ok(body),
        Some(_) => Err(ApiError::invalid("the body must be a JSON object, in UTF-8")),
        None => Err(ApiError::invalid("the body is empty; send a JSON object")),
    }
}

fn explain<T: DeserializeOwned>(json: &[u8], error: &serde_json::Error) -> ApiError {
    let located = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(json));
    let path = located.err().filter(|located| located.path().iter().len() > 0);
    let place = path.map_or(String::new(), |located| format!("`{}`: ", located.path()));
    let message = format!("{}{}", shortened(&place, MAX_MESSAGE_BYTES), json_problem(error));
    if message.ends_with(PAST_LIMIT) { ApiError::too_large(message) } else { ApiError::invalid(message) }
}

/// Stops a parse that has read more than any valid request has.
pub(crate) fn past_limit<E: serde::de::Error>(limit: usize, unit: &str) -> E {
    E::custom(format_args!("there are more than {limit} {unit} in all, {PAST_LIMIT}"))
}

/// A parser's error in a few lines at most, for a message that already names the place.
pub fn json_problem(error: &serde_json::Error) -> String {
    let text = error.to_string();
    let message = match error.classify() {
        // A key's name says more than a line and column do.
        Category::Data => text.rsplit_once(" at line ").map_or(&*text, |(head, _)| head).into(),
        _ if text.starts_with("number out of range") => "the number is too large to be finite".into(),
        _ => format!("not valid JSON: {text}"),
    };
    shortened(&message, MAX_MESSAGE_BYTES).into()
}

fn find_bad_op(body: &[u8]) -> Option<ApiError> {
    #[derive(Deserialize)]
    struct Batch<T> {
        ops: Vec<T>,
    }
    #[derive(Deserialize)]
    struct Named {
        id: String,
    }

    let count = serde_json::from_slice::<Batch<IgnoredAny>>(body).ok()?.ops.len();
    if count > MAX_BATCH_OPS {
        let message = format!("the batch has {count} ops; the limit is {MAX_BATCH_OPS}, so split it");
        return Some(ApiError::too_large(message));
    }
    let ops = serde_json::from_slice::<Batch<&RawValue>>(body).ok()?.ops;
    ops.iter().enumerate().find_map(|(place, op)| {
        let error = serde_json::from_str::<Op>(op.get()).err()?;
        let id = serde_json::from_str::<Named>(op.get()).map_or(String::new(), |named| named.id);
        Some(explain::<Op>(op.get().as_bytes(), &error).in_op(place, &id))
    })
}

pub(crate) fn shortened(text: &str, max_bytes: usize) -> Cow<'_, str> {
    if text.len() <= max_bytes {
        return text.into();
    }
    let (head, tail) = (text.floor_char_boundary(max_bytes / 2), text.len() - max_bytes / 2);
    format!("{}…{}", &text[..head], &text[text.ceil_char_boundary(tail)..]).into()
}
