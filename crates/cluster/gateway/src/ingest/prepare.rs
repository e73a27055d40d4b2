//! Checks a batch, and encodes its puts once for all the replicas that will store them.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tidemark_api::{ApiError, ErrorCode, Fields, MadeBy, Op, OpKind, TokenValues, WriteRequest};
use tidemark_core::{
    Commit, DocKey, Index, Level, Models, PutStamp, TextHash, Timestamp, TokenBits,
    limits::{
        MAX_BATCH_FIELD_NAMES, MAX_BATCH_OPS, MAX_DOCUMENT_TOKENS, MAX_FIELDS_BYTES, MAX_ID_BYTES,
        MAX_REVISION, MAX_TEXT_BYTES,
    },
    record::{Delete, Put},
};
use tidemark_log::Submission;
use tidemark_vector::{Codebook, InvalidVector};

use super::fields;
use crate::error::check_at_most;

/// Every writer's name is kept in the sequencer's state.
const MAX_WRITER_BYTES: usize = 256;
/// How far in the future a watermark may be. This allows for wrong clocks, but not for a wrong time zone.
const MAX_WATERMARK_LEAD_MS: u64 = 10 * 60 * 1000;

/// The distinct names of a batch's fields.
type Names<'a> = BTreeSet<Cow<'a, str>>;

/// What one index takes.
pub struct Target {
    pub index: Index,
    pub now: Timestamp,
    pub level: Level,
    pub dense_dims: usize,
    pub token_dims: usize,
    pub token_bits: TokenBits,
    pub models: Option<Models>,
    pub codebooks: Arc<Vec<Arc<Codebook>>>,
}

impl Target {
    /// Checks all of a batch. It is cheap beside encoding, so a throttled writer too hears of bad input.
    pub fn check(&self, request: &WriteRequest) -> Result<(), ApiError> {
        check_at_most("the batch", request.ops.len(), MAX_BATCH_OPS, "ops")?;
        match (&request.writer, request.complete_through) {
            (None, Some(_)) => {
                return Err(ApiError::invalid("`complete_through` needs `writer`, the sender's name"));
            }
            (Some(writer), _) if writer.is_empty() => return Err(ApiError::invalid("`writer` is empty")),
            (Some(writer), _) => check_at_most("`writer`", writer.len(), MAX_WRITER_BYTES, "bytes")?,
            (None, None) => {}
        }
        if let Some(tidemark_wire::log::RESTORED_BACKUP | tidemark_wire::log::LOST_WRITES) =
            request.writer.as_deref()
        {
            return Err(ApiError::invalid(
                "that `writer` name stands for a restored backup or a forced recovery; choose another",
            ));
        }
        if request.writer.as_deref().zip(request.complete_through).is_some_and(|(name, time)| {
            tidemark_wire::log::StandIn::named(name).is_some() && time == Timestamp(0)
        }) {
            return Err(ApiError::invalid(
                "that `writer` and `complete_through` stand for an unfinished restore",
            ));
        }
        if request.clock_lead_ms.is_some() && request.complete_through.is_none() {
            return Err(ApiError::invalid("`clock_lead_ms` needs `complete_through`, which it qualifies"));
        }
        // Many languages send 0 for a field that was never set.
        if request.stamp == Some(Commit::ZERO) && request.has_puts() {
            return Err(ApiError::invalid(
                "`stamp` is 0, so no put could correct anything. Send the `commit` of an empty write to this index, or \
                 leave `stamp` out",
            ));
        }
        // A put that replaces its writer's own names the commit of that one, which may be above its stamp.
        let has_patches = || request.ops.iter().any(|op| op.op == OpKind::Patch);
        let is_too_high = |first| request.stamp.is_none_or(|stamp| first > stamp && has_patches());
        if request.first_stamp.is_some_and(|first| first == Commit::ZERO || is_too_high(first)) {
            return Err(ApiError::invalid("`first_stamp` must be from 1 to the batch's `stamp`"));
        }
        request.landing().check()?;
        if let Some(time) =
            request.complete_through.filter(|time| time.millis_since(self.now) > MAX_WATERMARK_LEAD_MS)
        {
            return Err(ApiError::invalid(format!(
                "`complete_through` is {time}, but it is only {} now; check the writer's clock and time zone",
                self.now
            )));
        }
        if request.has_puts() {
            MadeBy::check(request.models.as_ref(), self.index, self.models.as_ref())?;
        }
        let mut names = Names::new();
        for (place, op) in request.ops.iter().enumerate() {
            self.check_op(op, &mut names).map_err(|error| error.in_op(place, &op.id))?;
        }
        request.ops.iter().position(|op| op.op == OpKind::Patch).map_or(Ok(()), |place| {
            check_patch_terms(request).map_err(|error| error.in_op(place, &request.ops[place].id))
        })
    }

    fn check_op<'a>(&self, op: &'a Op, names: &mut Names<'a>) -> Result<(), ApiError> {
        if op.id.is_empty() {
            return Err(ApiError::invalid("`id` is empty"));
        }
        check_at_most("`id`", op.id.len(), MAX_ID_BYTES, "bytes")?;
        if !(1..=MAX_REVISION).contains(&op.revision.0) {
            return Err(ApiError::invalid(format!(
                "`revision` is {}; it must be from 1 to 2^53-1",
                op.revision
            )));
        }
        let contents = [
            ("text", Index::Keyword, op.text.is_some()),
            ("fields", Index::Keyword, op.fields.is_some()),
            ("vector", Index::Dense, op.vector.is_some()),
            ("tokens", Index::Token, op.tokens.is_some()),
        ];
        for (name, owner, _) in contents.into_iter().filter(|&(.., present)| present) {
            if op.op == OpKind::Delete {
                return Err(ApiError::invalid(format!("a delete takes no `{name}`")));
            } else if op.op == OpKind::Patch {
                return Err(ApiError::invalid(format!("a patch takes `set` and `unset`, but no `{name}`")));
            } else if owner != self.index {
                return Err(ApiError::invalid(format!(
                    "`{name}` goes to the {owner} index, not to {}",
                    self.index
                )));
            }
        }
        match op.text_sha256.as_deref().map(TextHash::from_hex) {
            Some(_) if op.op != OpKind::Put || self.index == Index::Keyword => {
                return Err(ApiError::invalid("only a put of vectors takes `text_sha256`"));
            }
            Some(None) => return Err(ApiError::invalid("`text_sha256` must be 64 hexadecimal digits")),
            _ => {}
        }
        match op.op {
            OpKind::Patch => self.check_patch(op, names),
            _ if op.set.is_some() || op.unset.is_some() => {
                Err(ApiError::invalid("only a patch takes `set` or `unset`"))
            }
            OpKind::Put => self.check_content(op, names),
            OpKind::Delete => Ok(()),
        }
    }

    fn check_patch<'a>(&self, op: &'a Op, names: &mut Names<'a>) -> Result<(), ApiError> {
        if self.index != Index::Keyword {
            return Err(ApiError::invalid(format!(
                "a patch goes to the keyword index, not to {}",
                self.index
            )));
        } else if op.set.is_none() && op.unset.is_none() {
            return Err(ApiError::invalid("a patch needs `set` or `unset`"));
        }
        let set = op.set.as_ref().map_or(Ok(Vec::new()), |set| check_fields("set", set, names))?;
        let unset = op.unset.as_deref().unwrap_or_default();
        check_at_most("`unset`", unset.iter().map(|name| name.len() + 1).sum(), MAX_FIELDS_BYTES, "bytes")?;
        match unset.iter().find(|name| set.binary_search(&name.as_str().into()).is_ok()) {
            Some(name) => Err(ApiError::invalid(format!("field {name:?} is in both `set` and `unset`"))),
            None => Ok(()),
        }
    }

    fn check_content<'a>(&self, op: &'a Op, names: &mut Names<'a>) -> Result<(), ApiError> {
        let needs = |name| ApiError::invalid(format!("a put to the {} index needs `{name}`", self.index));
        let (values, dims) = match self.index {
            Index::Keyword => {
                check_at_most(
                    "`text`",
                    op.text.as_ref().ok_or_else(|| needs("text"))?.len(),
                    MAX_TEXT_BYTES,
                    "bytes",
                )?;
                return op.fields.as_ref().map_or(Ok(()), |it| check_fields("fields", it, names).map(drop));
            }
            Index::Dense => (
                op.vector.as_ref().ok_or_else(|| needs("vector"))?.checked(self.dense_dims)?.into(),
                self.dense_dims,
            ),
            Index::Token => {
                let tokens = op.tokens.as_ref().ok_or_else(|| needs("tokens"))?;
                tokens.check_shape(self.token_dims, MAX_DOCUMENT_TOKENS)?;
                let scales = tokens.values.scaled_bytes().map(|(_, scales)| scales);
                if scales.is_some_and(tidemark_vector::are_safe_scales) {
                    return Ok(());
                }
                (tokens.values.to_floats(), self.token_dims)
            }
        };
        tidemark_vector::check(&values, dims).map_err(invalid_vector)
    }

    /// Encodes a batch that has passed [`Target::check`].
    pub fn encode(&self, request: WriteRequest) -> Result<Submission, ApiError> {
        let contents = self.contents(&request.ops)?;
        let (puts, others): (Vec<_>, Vec<_>) = request.ops.into_iter().partition(|op| op.op == OpKind::Put);
        let text_bytes = match self.index {
            Index::Keyword => contents.iter().map(|content| tidemark_keyword::text_bytes(content)).sum(),
            Index::Dense | Index::Token => 0,
        };
        let puts = puts.into_iter().zip(contents);
        Ok(Submission {
            text_bytes,
            puts: puts
                .map(|(op, content)| Put {
                    key: DocKey::of(&op.id),
                    content: TextHash::join(self.text_hash(&op), content),
                    id: op.id,
                    revision: op.revision,
                    stamp: PutStamp::ZERO,
                })
                .collect(),
            deletes: (others.iter().filter(|op| op.op == OpKind::Delete))
                .map(|op| Delete { key: DocKey::of(&op.id), revision: op.revision })
                .collect(),
            leads: request.writer.clone().zip(request.clock_lead_ms).into_iter().collect(),
            watermarks: request.writer.zip(request.complete_through).into_iter().collect(),
            ..Submission::default()
        })
    }

    /// No node of an earlier level could read it.
    fn text_hash(&self, op: &Op) -> Option<TextHash> {
        op.text_sha256.as_deref().filter(|_| self.level >= Level::L8).and_then(TextHash::from_hex)
    }

    /// Those of the puts among `ops`.
    fn contents(&self, ops: &[Op]) -> Result<Vec<Bytes>, ApiError> {
        match self.index {
            Index::Keyword => encode_texts(ops, tidemark_keyword::encode_on_trial),
            Index::Dense => {
                let rows: Vec<_> = ops.iter().flat_map(|op| &op.vector).map(|vector| &vector.0[..]).collect();
                if rows.is_empty() {
                    return Ok(Vec::new());
                }
                tidemark_vector::encode_dense(&rows.concat(), self.dense_dims, &self.codebooks)
                    .map_err(invalid_vector)
            }
            Index::Token => (ops.iter().flat_map(|op| &op.tokens))
                .map(|tokens| self.encode_tokens(&tokens.values).map_err(invalid_vector))
                .collect(),
        }
    }

    fn encode_tokens(&self, values: &TokenValues) -> Result<Bytes, InvalidVector> {
        let (bits, dims) = (self.token_bits, self.token_dims);
        let of_bytes = |(bytes, scales)| tidemark_vector::encode_byte_tokens(bits, bytes, scales, dims);
        let of_floats = || tidemark_vector::encode_tokens_in(bits, &values.to_floats(), dims);
        values.scaled_bytes().and_then(of_bytes).map_or_else(of_floats, Ok)
    }
}

/// Returns their names, sorted, and adds them to the batch's.
fn check_fields<'a>(
    key: &str,
    fields: &'a Fields,
    names: &mut Names<'a>,
) -> Result<Vec<Cow<'a, str>>, ApiError> {
    if fields.json().len() > MAX_FIELDS_BYTES {
        check_at_most(&format!("`{key}`"), fields.json().len(), MAX_FIELDS_BYTES, "bytes")?;
    }
    let own = fields::check(key, fields.json())?;
    names.extend(own.iter().cloned());
    check_at_most("the batch so far", names.len(), MAX_BATCH_FIELD_NAMES, "different field names")?;
    Ok(own)
}

fn check_patch_terms(request: &WriteRequest) -> Result<(), ApiError> {
    if request.only_if_newer {
        return Err(ApiError::invalid(
            "a patch changes a revision that the index holds, so leave out `only_if_newer`",
        ));
    }
    let advice =
        "a patch needs `stamp`. Make an empty write to this index, and send the `commit` of its answer";
    request.stamp.map(drop).ok_or_else(|| ApiError::new(ErrorCode::NeedsStamp, advice))
}

fn encode_texts(ops: &[Op], encode: impl Fn(&str, &str) -> Option<Bytes>) -> Result<Vec<Bytes>, ApiError> {
    let cause = "a bug keeps this `text` from being split into words; report that, with the gateway's log";
    let of_put = |(place, op): (usize, &Op)| {
        let fields = op.fields.as_ref().map_or("{}", |fields| fields.json());
        encode(op.text.as_deref().unwrap_or_default(), fields)
            .ok_or_else(|| ApiError::invalid(cause).in_op(place, &op.id))
    };
    ops.iter().enumerate().filter(|(_, op)| op.op == OpKind::Put).map(of_put).collect()
}

fn invalid_vector(error: InvalidVector) -> ApiError {
    ApiError::invalid(error.to_string())
}

#[cfg(test)]
mod tests;
